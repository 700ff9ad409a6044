"""Rows that differ from what was stored."""

import pytest

from harness.known_issues import scene
from harness.services.s3 import s3_env
from tests.catalogs.test_false_answers import moto, once  # noqa: F401
from tests.catalogs.test_moved_tables import create_partitioned


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-hive-table-that-is-being-moved.md")
def test_a_partitioned_table_that_is_half_way_through_a_move_gives_no_part_of_its_rows(moto, new_cluster):  # noqa: F811
    with scene():
        endpoint, _, s3, glue = moto
        create_partitioned(s3, glue, 2)
        settings = {"catalog": f"glue=glue://us-east-1?endpoint={endpoint}"}
        cluster = new_cluster(None, env=s3_env(endpoint), coordinator=settings).start(1, 1)
        assert once(cluster, "SELECT sum(n) FROM glue.db.t") == [(2,)]
        s3.copy_object(Bucket="lake", CopySource="lake/t/p=1/0.parquet", Key="renamed/p=1/0.parquet")
        s3.delete_object(Bucket="lake", Key="t/p=1/0.parquet")

    assert once(cluster, "SELECT sum(n) FROM glue.db.t") != [(1,)]
