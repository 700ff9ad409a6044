"""`EXPLAIN (TYPE VALIDATE)` calls statements valid that are then refused, whatever the data."""

import pytest

from harness.known_issues import scene
from harness.trino.answers import Endpoint

REFUSED = [r"SELECT regexp_replace(s, '\p{InGreek}', x -> x[1]) FROM t", "DROP SCHEMA w.default"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/clients-validate-passes-some-refusals.md")
def test_what_is_refused_is_not_valid(new_cluster, tmp_path):
    with scene():
        cluster = new_cluster(None, coordinator={"catalog": f"w=warehouse:{tmp_path}/w"}).start(1, 1)
        holdfast = Endpoint(cluster.urls()[0], "w", "default")
        holdfast.rows("CREATE TABLE t AS SELECT 'a' s")
        assert all(holdfast.ask(sql).error for sql in REFUSED)

    assert [sql for sql in REFUSED if not holdfast.ask(f"EXPLAIN (TYPE VALIDATE) {sql}").error] == []
