"""What a metastore does not show of its tables."""

import boto3
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.known_issues import outcome, scene
from harness.services import emulators
from harness.services.s3 import BUCKET
from tests.catalogs.test_clouds import PARQUET


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-hive-rename-in-a-bucket.md")
def test_a_table_that_is_half_way_through_a_rename_in_a_bucket_gives_all_rows_or_an_error(new_cluster, s3, tmp_path):
    with scene(), emulators.moto(tmp_path) as endpoint:
        (tmp_path / "t").mkdir()
        for n in range(4):
            pq.write_table(pa.table({"n": [n]}), tmp_path / "t" / f"{n}.parquet")
        location, keys = s3.upload(tmp_path / "t"), {"aws_access_key_id": "any", "aws_secret_access_key": "any"}
        glue = boto3.client("glue", endpoint_url=endpoint, region_name="eu-west-1", **keys)
        folder = PARQUET | {"Location": location, "Columns": [{"Name": "n", "Type": "bigint"}]}
        glue.create_database(DatabaseInput={"Name": "db"})
        glue.create_table(
            DatabaseName="db", TableInput={"Name": "t", "TableType": "MANAGED_TABLE", "StorageDescriptor": folder}
        )
        settings = {"catalog": f"glue=glue://eu-west-1?endpoint={endpoint}"}
        client = new_cluster(None, env=s3.env, coordinator=settings).start(1, 1).client()
        assert outcome(client, "SELECT count(*) FROM glue.db.t") == [(4,)]

        old = location.removeprefix(f"s3://{BUCKET}/")
        for file in (f"{old}/0.parquet", f"{old}/1.parquet"):
            s3.client.copy_object(Bucket=BUCKET, CopySource=f"{BUCKET}/{file}", Key=file.replace(old, f"{old}_renamed"))
            s3.client.delete_object(Bucket=BUCKET, Key=file)
        found = outcome(client, "SELECT count(*) FROM glue.db.t")

    assert found != [(2,)]
