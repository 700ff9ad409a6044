"""What a clone can still do if `holdfast adopt` was never told that it is one."""

import pytest

from harness import known_issues, wait_until
from harness.services.gateway import Answer, Gateway
from harness.workloads.lake import ALWAYS
from tests.faults.test_restored_writes import REST_COMMIT, Backup, freeze_at, held_up


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-clone-of-a-prepared-write.md")
def test_a_copy_of_a_prepared_write_keeps_the_files_that_the_original_is_committing(iceberg_rest, tmp_path):
    def refuse_rows(request):
        return request.forward() if b'"fence"' in request.body else Answer.of_catalog(403, "ForbiddenException")

    with known_issues.scene(), Gateway(iceberg_rest.url) as gateway:
        scene = Backup(tmp_path, gateway.url, "insert")
        with scene.cluster("real") as real:
            with held_up(real, 1, gateway, REST_COMMIT):
                scene.back_up()
                gateway.on(REST_COMMIT, refuse_rows, ALWAYS)
                with scene.cluster("backup") as copy:
                    copy.add_coordinator(sweep_seconds=3600)
                    assert copy.client().wait_ended("w")["state"] == "failed"
                gateway.clear()
                kept = freeze_at(real, gateway, REST_COMMIT)
            wait_until(lambda: kept, "the next try")
            with scene.restored(0):
                pass
            assert kept[0].forward().status == 200
            real.coordinators[0].thaw()
            real.client().wait_ended("w")
            outcome = known_issues.outcome(real.client(), "TABLE t", catalog="lake", schema=scene.schema)

    assert isinstance(outcome, list)
