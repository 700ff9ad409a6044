"""In a bucket, `a//b` is another object than `a/b`. moto keeps them apart, as S3 does."""

import io
from collections.abc import Iterator

import boto3
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.glue import GlueCatalog
from pyiceberg.io import FileIO, InputFile, OutputFile

from harness.cluster.security import Security
from harness.known_issues import outcome
from harness.services import emulators
from harness.services.s3 import s3_client, s3_env
from harness.tables.iceberg import delete_equal, delete_positions

pytestmark = pytest.mark.xdist_group("two-slashes")


class Object(InputFile, OutputFile):
    def __init__(self, client, location: str):
        super().__init__(location)
        self.client, self.name = client, {"Bucket": "lake", "Key": location.removeprefix("s3://lake/")}

    def __len__(self) -> int:
        return self.client.head_object(**self.name)["ContentLength"]

    def exists(self) -> bool:
        return self.client.list_objects_v2(Bucket="lake", Prefix=self.name["Key"])["KeyCount"] > 0

    def open(self, seekable: bool = True) -> io.BytesIO:
        return io.BytesIO(self.client.get_object(**self.name)["Body"].read())

    def create(self, overwrite: bool = False) -> io.BytesIO:
        client, name = self.client, self.name

        class Upload(io.BytesIO):
            def close(self) -> None:
                if not self.closed:
                    client.put_object(Body=self.getvalue(), **name)
                super().close()

        return Upload()

    def to_input_file(self) -> InputFile:
        return self


class ExactKeys(FileIO):
    """Takes a key as it is, as Iceberg's S3FileIO in Java does. Arrow's client refuses two slashes."""

    def new_input(self, location: str) -> Object:
        return Object(s3_client(s3_env(self.properties["s3.endpoint"])), location)

    new_output = new_input

    def delete(self, location) -> None:
        raise NotImplementedError


class Lake:
    def __init__(self, endpoint: str):
        self.endpoint, self.env = endpoint, s3_env(endpoint)
        self.catalog = f"glue=glue://us-east-1?endpoint={endpoint}"
        keys = {"aws_access_key_id": "any", "aws_secret_access_key": "any"}
        self.s3, self.glue = s3_client(self.env), boto3.client("glue", "us-east-1", endpoint_url=endpoint, **keys)
        self.s3.create_bucket(Bucket="lake")
        self.glue.create_database(DatabaseInput={"Name": "db"})

    def put(self, key: str, id: int) -> None:
        pq.write_table(pa.table({"id": [id]}), file := io.BytesIO())
        self.s3.put_object(Bucket="lake", Key=key, Body=file.getvalue())

    def create_hive_table(self, name: str, folder: str, root: str = "s3://lake") -> None:
        storage = {
            "InputFormat": "org.apache.hadoop.hive.ql.io.parquet.MapredParquetInputFormat",
            "SerdeInfo": {"SerializationLibrary": "org.apache.hadoop.hive.ql.io.parquet.serde.ParquetHiveSerDe"},
            "Location": f"{root}/{folder}",
            "Columns": [{"Name": "id", "Type": "bigint"}],
        }
        self.glue.create_table(DatabaseName="db", TableInput={"Name": name, "StorageDescriptor": storage})


@pytest.fixture(scope="module")
def lake(tmp_path_factory) -> Iterator[Lake]:
    with emulators.moto(tmp_path_factory.mktemp("moto")) as endpoint:
        yield Lake(endpoint)


def test_folders_and_a_metastores_locations(new_cluster, lake):
    for id, key in enumerate(["0.parquet", "/0.parquet", "k=a/0.parquet", "k=a//0.parquet", "k=b///0.parquet"]):
        lake.put(f"all//tables/t/{key}", id)
    lake.put("all//tables/t/_logs//0.parquet", 99)
    lake.s3.put_object(Bucket="lake", Key="all//tables/t/k=a//", Body=b"")
    locations = {"single": "h/p/", "doubled": "h//p/", "ending": "e//"}
    for id, (name, folder) in enumerate(locations.items()):
        lake.put(f"{folder}0.parquet", id)
        lake.create_hive_table(name, folder)
    lake.put("by/hadoop/0.parquet", 1)
    lake.create_hive_table("merged", "by//hadoop")
    lake.create_hive_table("nothing", "by//nobody")

    client = (
        new_cluster("s3://lake/all//tables", env=lake.env, coordinator={"catalog": lake.catalog}).start(1, 1).client()
    )
    assert outcome(client, "SHOW TABLES") == [("t",)]
    assert client.query("SELECT * FROM t ORDER BY id").rows == list(enumerate([None, None, "a", "a", "b"]))
    for id, name in enumerate(locations):
        assert client.query(f"TABLE glue.db.{name}").rows == [(id,)]
    assert outcome(client, "TABLE glue.db.merged") == "NOT_SUPPORTED"
    assert outcome(client, "TABLE glue.db.nothing") == []


def test_every_file_of_an_iceberg_table(new_cluster, lake):
    properties = {"py-io-impl": f"{__name__}.ExactKeys", "s3.endpoint": lake.endpoint}
    rows = pa.table({"id": [1, 2, 3, 4]})
    table = GlueCatalog("writer", client=lake.glue, **properties).create_table(
        "db.iced", rows.schema, "s3://lake/w//iced"
    )
    table.append(rows)
    (task,) = table.scan().plan_files()
    deletes = delete_positions(table, task.file, [0]).file_path.removeprefix("s3://lake/")
    delete_equal(table, {"id": [3]})
    keys = [it["Key"] for it in lake.s3.list_objects_v2(Bucket="lake", Prefix="w/")["Contents"]]
    assert all(key.startswith("w//iced/") for key in keys)

    def read() -> list[tuple] | str:
        cluster = new_cluster(None, env=lake.env, coordinator={"catalog": lake.catalog}).start(1, 1)
        return outcome(cluster.client(), "SELECT id FROM glue.db.iced ORDER BY id")

    assert read() == [(2,), (4,)]
    # The object with merged slashes does not stand in for a missing one.
    lake.s3.copy_object(Bucket="lake", Key=deletes.replace("//", "/"), CopySource={"Bucket": "lake", "Key": deletes})
    lake.s3.delete_object(Bucket="lake", Key=deletes)
    assert read() == "SNAPSHOT_GONE"


def test_two_slashes_lead_round_no_rule_and_not_into_the_store(new_cluster, lake, tmp_path):
    for name, folder in {"around": "guarded//secret", "beside": "guarded//open", "pages": "own//store/x"}.items():
        lake.put(f"{folder}/0.parquet", 1)
        lake.create_hive_table(name, folder)
    (access := tmp_path / "access.toml").write_text("rule = [{ table = 'secret', allow = [] }, { allow = ['read'] }]")
    security = Security(tmp_path)
    options = security.cluster_options(access=access, catalog=lake.catalog)
    options["env"] = options.get("env", {}) | lake.env
    cluster = new_cluster("s3://lake/guarded", store="s3://lake/own/store", **options)
    cluster.start(1, 1, **security.client_options())
    root, bob = (cluster.client(**security.client_options(name)) for name in ("root", "bob"))
    assert outcome(root, "TABLE glue.db.around") == outcome(bob, "TABLE glue.db.beside") == [(1,)]
    assert outcome(bob, "TABLE glue.db.around") == "PERMISSION_DENIED"
    assert outcome(root, "TABLE glue.db.pages") == "NOT_SUPPORTED"


def test_a_service_that_merges_slashes_loses_no_row(new_cluster, lake, s3, tmp_path):
    (tmp_path / "files/t").mkdir(parents=True)
    pq.write_table(pa.table({"id": [1]}), tmp_path / "files/t/0.parquet")
    lake.create_hive_table("on_seaweed", "/t", root=s3.upload(tmp_path / "files"))
    client = new_cluster(None, env=s3.env, coordinator={"catalog": lake.catalog}).start(1, 1).client()
    assert outcome(client, "TABLE glue.db.on_seaweed") == "NOT_SUPPORTED"
