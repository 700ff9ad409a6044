"""A clone that was never declared one carries on its original's writes. Neither deletes a file that the other commits.

A copy that is adopted as a move stands for a machine that was cloned with the same paths.
"""

import contextlib

import pytest

from harness import wait_until
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import BUCKET, s3_env
from harness.workloads.lake import ALWAYS
from tests.faults.test_restored_writes import REST_COMMIT, WRITES, Backup, held_up

SAME_CATALOG = "?id=lake"


@pytest.mark.parametrize("kind", WRITES)
@pytest.mark.parametrize("copy", ["cancels in a warehouse", "cancels through REST", "is refused through REST"])
def test_a_copy_keeps_the_files_that_the_original_is_committing(kind, copy, s3, iceberg_rest, tmp_path):
    is_rest, is_refused = copy.endswith("REST"), "refused" in copy
    with Gateway(iceberg_rest.url if is_rest else s3.endpoint) as gateway, Gateway(iceberg_rest.url) as read_only:
        read_only.on("^(POST|DELETE) ", lambda _: Answer.of_catalog(403, "ForbiddenException"), ALWAYS)
        url, env = (gateway.url + SAME_CATALOG, None) if is_rest else (f"warehouse:{s3.new_url()}", s3_env(gateway.url))
        scene, commit = Backup(tmp_path, url, kind, env), REST_COMMIT if is_rest else r"^PUT [^ ]*/_catalog/\d"
        with scene.cluster("real") as real:
            with held_up(real, 1, gateway, commit) as request:
                with scene.restored(int(is_refused), read_only.url + SAME_CATALOG if is_refused else None) as client:
                    is_refused or client.cancel("w")
                    assert client.wait_ended("w")["state"] == ("failed" if is_refused else "cancelled")
                assert request.forward().status == 200
            assert real.client().wait_ended("w")["state"] == "complete"
            assert len(scene.query(real.client(), "SELECT v FROM t WHERE v <> 'first'")) == 3


@pytest.mark.parametrize("may_rename", [True, False])
def test_the_second_history_to_create_a_table_leaves_it_its_files(may_rename, iceberg_rest, tmp_path):
    """Both have made it under a private name, and from the same files."""
    with Gateway(iceberg_rest.url) as gateway, Gateway(iceberg_rest.url) as second:
        scene = Backup(tmp_path, gateway.url + SAME_CATALOG, "create")

        def let_the_original_finish(request: Request) -> Answer:
            real.coordinators[0].thaw()
            real.client().wait_ended("w")
            return request.forward()

        with scene.cluster("real") as real, held_up(real, 1, gateway, REST_COMMIT):
            scene.back_up()
            second.on(REST_COMMIT, let_the_original_finish)
            if not may_rename:
                second.on("^POST .*/rename ", lambda _: Answer.of_catalog(403, "ForbiddenException"), ALWAYS)
            with scene.restored(0, second.url + SAME_CATALOG) as client:
                state = client.wait_ended("w")["state"]
        assert len(scene.run("TABLE t")) == 3
        assert state == "complete" or not may_rename


@pytest.mark.parametrize("kind", WRITES)
def test_the_original_commits_no_file_that_a_copy_is_deleting(kind, s3, tmp_path):
    with Gateway(s3.endpoint) as gateway:
        scene = Backup(tmp_path, f"warehouse:{(root := s3.new_url())}", kind, s3_env(gateway.url))
        with scene.cluster("real") as real, scene.cluster("backup") as copy, contextlib.ExitStack() as deleting:
            with held_up(real, 1, gateway, "^PUT [^ ]*/metadata/manifest-"):
                deletion = deleting.enter_context(held_up(copy, 0, gateway, r"(?s)^(POST|DELETE) .*_\d+\.parquet"))
            status = real.client().wait_ended("w")
            assert (status.get("error") or {}).get("code") == "COMMIT_CONFLICT"
            deletion.forward(), deleting.close()

            def data_files() -> list[dict]:
                found = s3.client.list_objects_v2(Bucket=BUCKET, Prefix=root.rsplit("/", 1)[1])["Contents"]
                return [file for file in found if "/data/" in file["Key"] and not file["Key"].endswith("/")]

            wait_until(lambda: len(data_files()) == int(kind == "insert"), "the files and the markers to go")
