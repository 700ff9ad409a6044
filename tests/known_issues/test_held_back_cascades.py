"""`DROP SCHEMA ... CASCADE` while a request for one of its tables is outstanding."""

import pytest

from harness.known_issues import scene
from harness.workloads.lake import Lake, lake_cluster
from tests.faults.test_late_requests import leave_unknown
from tests.faults.test_rest_commits import RENAME, table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-held-back-cascade-is-half-made.md")
def test_a_cascade_that_is_held_back_drops_nothing(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path, iceberg_rest.url) as own:
        with scene():
            iceberg_rest.clear()
            lake = Lake(*own, iceberg_rest.pyiceberg())
            lake.direct(table(0, "a"), table(1))
            leave_unknown(lake, "ALTER TABLE t RENAME TO backup", RENAME)
            lake.direct("ALTER TABLE t RENAME TO backup", table(2))

        ending = lake.run(f"DROP SCHEMA {lake.schema} CASCADE")
        assert (ending, lake.contents()) == ("CATALOG_UNAVAILABLE", {"a": [0], "backup": [1], "t": [2]})
