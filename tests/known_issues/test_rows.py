"""Rows that differ from what was stored."""

import pytest

from harness.known_issues import scene
from harness.services.s3 import s3_env
from tests.catalogs.test_false_answers import PARQUET, moto, once, parquet  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-hive-table-that-is-being-moved.md")
def test_a_partitioned_table_that_is_half_way_through_a_move_gives_no_part_of_its_rows(moto, new_cluster):  # noqa: F811
    with scene():
        endpoint, _, s3, glue = moto
        table = {"Name": "t", "TableType": "MANAGED_TABLE", "PartitionKeys": [{"Name": "p", "Type": "int"}]}
        glue.create_table(
            DatabaseName="db", TableInput=table | {"StorageDescriptor": PARQUET | {"Location": "s3://lake/t"}}
        )
        for p in "12":
            s3.put_object(Bucket="lake", Key=f"t/p={p}/0.parquet", Body=parquet(1))
            folder = PARQUET | {"Location": f"s3://lake/t/p={p}"}
            partition = {"Values": [p], "Parameters": {"numFiles": "1"}, "StorageDescriptor": folder}
            glue.create_partition(DatabaseName="db", TableName="t", PartitionInput=partition)
        settings = {"catalog": f"glue=glue://us-east-1?endpoint={endpoint}"}
        cluster = new_cluster(None, env=s3_env(endpoint), coordinator=settings).start(1, 1)
        assert once(cluster, "SELECT sum(n) FROM glue.db.t") == [(2,)]
        s3.copy_object(Bucket="lake", CopySource="lake/t/p=1/0.parquet", Key="renamed/p=1/0.parquet")
        s3.delete_object(Bucket="lake", Key="t/p=1/0.parquet")

    assert once(cluster, "SELECT sum(n) FROM glue.db.t") != [(1,)]
