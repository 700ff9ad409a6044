"""Azure, Google Cloud Storage and Glue, each against an emulator."""

import boto3
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.glue import GlueCatalog

from harness import QueryFailed, wait_until
from harness.cluster import DISTRIBUTE
from harness.services import emulators
from harness.tables.iceberg import NAMESPACE, folder_catalog

ROWS = 300_000
JOIN = "SELECT n, count(*), sum(a.id) FROM plain a JOIN iced b ON a.id = b.id GROUP BY n ORDER BY n"
ANSWER = [(n, ROWS // 3, sum(range(n, ROWS, 3))) for n in range(3)]
PARQUET = {
    "InputFormat": "org.apache.hadoop.hive.ql.io.parquet.MapredParquetInputFormat",
    "SerdeInfo": {"SerializationLibrary": "org.apache.hadoop.hive.ql.io.parquet.serde.ParquetHiveSerDe"},
}


@pytest.fixture
def tables(tmp_path):
    """A folder of Parquet files and an Iceberg table, to be copied into a bucket."""
    catalog, tables = folder_catalog(tmp_path / "buckets/lake")
    rows = pa.table({"id": range(ROWS)})
    catalog.create_table(f"{NAMESPACE}.iced", rows.schema).append(rows)
    rows = rows.append_column("n", pa.array(id % 3 for id in range(ROWS)))
    pq.write_to_dataset(rows, tables / "plain", partition_cols=["n"], row_group_size=20_000)
    return tables


def test_tables_and_the_store_on_azure_outlive_every_node(new_cluster, tables, tmp_path, history):
    with emulators.azurite(tmp_path) as (env, files):
        for container in ("lake", "store"):
            files.create_dir(container)
        pyarrow.fs.copy_files(str(tables), "lake/tables", destination_filesystem=files)
        url = f"abfss://lake@{emulators.AZURE_ACCOUNT}.dfs.core.windows.net/tables"
        settings = DISTRIBUTE | {"durability": "write-through", "retention_seconds": 3600, "sweep_seconds": 1}
        cluster = new_cluster(url, store="az://store/cluster", env=env, coordinator=settings).start(1, 2)
        client = cluster.client(history=history)
        assert client.query(JOIN).rows == ANSWER

        def stored(folder: str) -> list:
            found = files.get_file_info(pyarrow.fs.FileSelector("store", recursive=True))
            return [it.path for it in found if it.is_file and f"/{folder}/" in it.path]

        id = client.submit("SELECT id, count(*) FROM plain JOIN iced USING (id) GROUP BY id", page_rows=10_000)["id"]
        client.wait_for(id, lambda status: status["stats"]["tasks_finished"] >= 2)
        for node in cluster.workers + cluster.coordinators:
            node.kill()
        cluster.start(1, 2)
        assert sorted(client.result(id).rows) == [(id, 1) for id in range(ROWS)]
        assert stored("pages")
        wait_until(lambda: not stored("outputs"), "the saved outputs to be deleted", interval=0.5)

        with pytest.raises(QueryFailed, match="PERMISSION_DENIED"):
            wrong = env | {"AZURE_STORAGE_ACCOUNT_KEY": "d3Jvbmc="}
            new_cluster(url, env=wrong).start(1, 0).client(patience=20).query("SELECT * FROM plain")


def test_tables_on_google_cloud_storage(new_cluster, tables, tmp_path):
    with emulators.fake_gcs(tmp_path, tmp_path / "buckets") as env:
        cluster = new_cluster(f"gs://lake/{NAMESPACE}", env=env, coordinator=DISTRIBUTE).start(1, 2)
        assert cluster.client(patience=30).query(JOIN).rows == ANSWER


def test_iceberg_and_parquet_tables_in_glue(new_cluster, tables, tmp_path, s3):
    with emulators.moto(tmp_path) as endpoint:
        keys = {"aws_access_key_id": "any", "aws_secret_access_key": "any"}
        glue = boto3.client("glue", endpoint_url=endpoint, region_name="eu-west-1", **keys)
        writer = GlueCatalog("writer", client=glue, warehouse=f"file://{tmp_path}/warehouse")
        writer.create_namespace("db")
        rows = pa.table({"id": range(ROWS)})
        writer.create_table("db.iced", rows.schema).append(rows)
        plain = s3.upload(tables / "plain")

        def create(name: str, **parameters: str) -> None:
            folder = PARQUET | {"Location": plain, "Columns": [{"Name": "id", "Type": "bigint"}]}
            table = {"StorageDescriptor": folder, "PartitionKeys": [{"Name": "n", "Type": "int"}]}
            glue.create_table(DatabaseName="db", TableInput={"Name": name, "Parameters": parameters, **table})

        create("plain")
        for n in range(3):
            partition = {"Values": [f"0{n}"], "StorageDescriptor": PARQUET | {"Location": f"{plain}/n={n}/"}}
            glue.create_partition(DatabaseName="db", TableName="plain", PartitionInput=partition)
        refused = {"projected": ("projection.enabled", "true"), "acid": ("transactional", "TRUE")}
        refused |= {"delta": ("table_type", "DELTA"), "positional": ("parquet.column.index.access", "true")}
        for name, (parameter, value) in refused.items():
            create(name, **{parameter: value})

        settings = DISTRIBUTE | {"catalog": f"glue=glue://eu-west-1?endpoint={endpoint}"}
        client = new_cluster(None, env=s3.env, coordinator=settings).start(1, 2).client()
        assert client.query(JOIN, catalog="glue", schema="db").rows == ANSWER
        assert client.query("SHOW TABLES FROM glue.db").rows == sorted((name,) for name in ["iced", "plain", *refused])
        for name, code in [("nothing", "TABLE_NOT_FOUND"), *((name, "NOT_SUPPORTED") for name in refused)]:
            with pytest.raises(QueryFailed, match=code):
                client.query(f"SELECT * FROM glue.db.{name}")


def test_a_crawled_table_is_read_as_what_its_folder_shows_it_to_be(new_cluster, tmp_path):
    others = {
        "plain": {},
        "delta": {"_delta_log/0.json": "{}"},
        "hudi": {".hoodie/hoodie.properties": ""},
        "iceberg": {"metadata/v1.metadata.json": "{}"},
        "stream": {"_spark_metadata/0": 'v1\n{"path": "s3a://old/t/k=1/2.parquet", "action": "add"}'},
    }
    for name, files in others.items():
        for path, text in (files | {"k=1/_SUCCESS": ""}).items():
            (tmp_path / name / path).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name / path).write_text(text)
        for n in (1, 2):
            moments = pa.array([n], pa.timestamp("ns"))
            pq.write_table(pa.table({"a": [n], "b": [n], "at": moments}), tmp_path / name / f"k=1/{n}.parquet")
    columns = [
        {"Name": name, "Type": kind} for name, kind in {"a": "double", "b": "decimal", "at": "timestamp"}.items()
    ]
    with emulators.moto(tmp_path) as endpoint:
        keys = {"aws_access_key_id": "any", "aws_secret_access_key": "any"}
        glue = boto3.client("glue", endpoint_url=endpoint, region_name="eu-west-1", **keys)
        glue.create_database(DatabaseInput={"Name": "db"})

        def create(name: str, path: str, is_partitioned: bool = False, **options: str) -> None:
            folder = PARQUET | {"Location": f"file://{tmp_path}/{path}", "Columns": columns}
            folder["SerdeInfo"] = folder["SerdeInfo"] | {"Parameters": options}
            table = {"StorageDescriptor": folder, "PartitionKeys": [{"Name": "k", "Type": "int"}] * is_partitioned}
            glue.create_table(DatabaseName="db", TableInput={"Name": name, **table})
            if is_partitioned:
                partition = {"Values": ["1"], "StorageDescriptor": folder | {"Location": f"{folder['Location']}/k=1"}}
                glue.create_partition(DatabaseName="db", TableName=name, PartitionInput=partition)

        for name in others:
            create(name, name, is_partitioned=True)
        create("flat_delta", "delta")
        create("one_file", "plain/k=1/1.parquet")
        create("filtered", "plain/k=1", pathGlobFilter="1.*")
        settings = {"catalog": f"glue=glue://eu-west-1?endpoint={endpoint}&recursive-directories=false"}
        env = {name.upper(): key for name, key in keys.items()}
        client = new_cluster(None, env=env, coordinator=settings).start(1, 1).client()
        assert client.query("SELECT sum(a), sum(b) FROM glue.db.plain").rows == [(3, 3)]
        assert client.query("SELECT a FROM glue.db.stream").rows == [(2,)]
        refused = {"delta": "Delta Lake", "flat_delta": "Delta Lake", "hudi": "Hudi", "iceberg": "Iceberg"}
        for name, words in (refused | {"one_file": "is the file", "filtered": "pathGlobFilter"}).items():
            with pytest.raises(QueryFailed, match=words):
                client.query(f"SELECT count(*) FROM glue.db.{name}")
        with pytest.raises(QueryFailed, match="the column at of"):
            client.query('SELECT "at" FROM glue.db.plain')
