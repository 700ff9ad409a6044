"""A REST catalog that announces idempotency keys, and forgets them when it is restarted."""

import pytest

from harness.known_issues import scene
from harness.services.iceberg_rest import IcebergRest
from harness.workloads.lake import Lake, lake_cluster
from tests.faults.test_rest_commits import RENAME, table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-catalog-forgets-its-keys.md")
def test_a_rename_that_was_made_before_the_catalog_restarted_does_not_fail(tmp_path):
    with (
        scene(),
        IcebergRest(tmp_path / "server", with_keys=True) as server,
        lake_cluster(tmp_path / "cluster", server.url, key_lifetime="PT30M") as own,
    ):
        lake = Lake(*own, server.pyiceberg())
        lake.direct(table(1))
        lake.lose_answer(RENAME, lambda: (server.process.kill(), server.start()))
        ending = lake.run("ALTER TABLE t RENAME TO u")
        assert lake.contents() == {"u": [1]}
    assert ending in ("complete", "COMMIT_UNKNOWN")
