"""A bucket is moved file by file, and a metastore learns of it last."""

from harness.services.gateway import Answer, Request
from harness.services.s3 import s3_env
from tests.catalogs.test_false_answers import PARQUET, moto, once, parquet  # noqa: F401

# It has no delimiter, and so is of all that lies below the table.
WATCHING = r"^GET (?!.*delimiter).*prefix=t(/|%2F)[& ]"


def create_partitioned(s3, glue, partitions: int) -> None:
    """The managed table `db.t`, with one counted file of one row in each partition."""
    table = {"Name": "t", "TableType": "MANAGED_TABLE", "PartitionKeys": [{"Name": "p", "Type": "int"}]}
    folder = PARQUET | {"Location": "s3://lake/t"}
    glue.create_table(DatabaseName="db", TableInput=table | {"StorageDescriptor": folder})
    for p in range(1, partitions + 1):
        s3.put_object(Bucket="lake", Key=f"t/p={p}/0.parquet", Body=parquet(1))
        folder = PARQUET | {"Location": f"s3://lake/t/p={p}"}
        partition = {"Values": [str(p)], "Parameters": {"numFiles": "1"}, "StorageDescriptor": folder}
        glue.create_partition(DatabaseName="db", TableName="t", PartitionInput=partition)


def test_a_table_that_is_being_moved_is_told_from_one_with_stale_counts(moto, new_cluster):  # noqa: F811
    def move_on(request: Request) -> Answer:
        answer = request.forward()
        first = s3.list_objects_v2(Bucket="lake", Prefix="t/")["Contents"][0]
        s3.delete_object(Bucket="lake", Key=first["Key"])
        return answer

    endpoint, gateway, s3, glue = moto
    create_partitioned(s3, glue, 9)
    settings = {"catalog": f"glue=glue://us-east-1?endpoint={endpoint}"}
    cluster = new_cluster(None, env=s3_env(gateway.url), coordinator=settings).start(1, 1)
    assert once(cluster, "SELECT sum(n) FROM glue.db.t") == [(9,)]
    s3.delete_object(Bucket="lake", Key="t/p=1/0.parquet")
    gateway.on(WATCHING, move_on, float("inf"))
    assert once(cluster, "SELECT count(*) FROM glue.db.t WHERE p = 1") == "SNAPSHOT_GONE"

    # So it is left by an overwrite with no rows.
    gateway.clear()
    assert once(cluster, "SELECT count(*) FROM glue.db.t WHERE p = 1") == [(0,)]
    gateway.on(WATCHING, move_on, float("inf"))
    assert once(cluster, "SELECT count(*) FROM glue.db.t WHERE p = 1") == [(0,)]
