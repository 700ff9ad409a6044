"""The archive of tables whose rows and columns have been changed, in a warehouse on disk, one in S3 and a REST catalog.

Its cluster has users and access rules, and keeps its store in S3. The archive has the bucket's objects in `bucket/`,
and the REST server's database and tables in `rest/`.
"""

import contextlib
import json
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .. import Client, Cluster, QueryFailed, wait_until
from ..cluster.security import Security
from ..services.gateway import Gateway, Request
from ..services.iceberg_rest import IcebergRest
from ..services.s3 import BUCKET, S3
from ..system.relay import Relay
from . import ANSWERS, FOLDER, HOST, json_rows, pack

CATALOGS = ["disk", "bucket", "rest"]
OBJECTS, PREFIX = FOLDER / "bucket", f"s3://{BUCKET}/earlier-build"
# Of a relay before the REST server. A write in flight is bound to the address of its catalog.
REST_ADDRESS = (HOST, 8181)
REST_URL = "http://{}:{}".format(*REST_ADDRESS)
# They name a table and a column that have since been renamed, so only the ledger's bindings keep them in force.
RULES = """rule = [
    { users = ["bob"], table = "people", allow = ["read"], hidden_columns = ["ssn"], filter = "id < 3" },
    { users = ["bob"], table = "staff", allow = ["read"], filter = "id < 3" },
    { allow = ["read"] },
]"""
ROWS = "SELECT n AS id, n % 3 AS part, 'row ' || CAST(n AS varchar) AS note FROM UNNEST(sequence({}, {})) AS t(n)"
MERGE = """MERGE INTO {} t USING (VALUES (2, 'gone'), (4, 'merged'), (99, 'new')) s(id, note) ON t.id = s.id
    WHEN MATCHED AND s.note = 'gone' THEN DELETE WHEN MATCHED THEN UPDATE SET note = s.note
    WHEN NOT MATCHED THEN INSERT VALUES (s.id, 0, s.note)"""


def changed_rows(table: str, version: int) -> list[str]:
    properties = f"format_version = {version}, partitioning = ARRAY['part']"
    return [
        f"CREATE TABLE {table} WITH ({properties}) AS {ROWS.format(1, 30)}",
        f"DELETE FROM {table} WHERE id IN (3, 7)",
        f"UPDATE {table} SET note = 'updated' WHERE id IN (6, 10)",
        MERGE.format(table),
    ]


WRITES = [
    *changed_rows("v2", 2),
    *changed_rows("v3", 3),
    *changed_rows("raised", 2),
    "ALTER TABLE raised SET PROPERTIES format_version = 3",
    "DELETE FROM raised WHERE id = 9",
    *changed_rows("compacted", 3),
    "ALTER TABLE compacted EXECUTE optimize",
    "INSERT INTO compacted VALUES (100, 1, 'later')",
    "ALTER TABLE compacted EXECUTE optimize_manifests",
    "ALTER TABLE compacted EXECUTE expire_snapshots(retention_threshold => '0s')",
    "ALTER TABLE compacted EXECUTE remove_orphan_files",
    """CREATE TABLE altered AS SELECT 1 AS id, 'dropped' AS note, REAL '0.5' AS ratio, DECIMAL '1.25' AS price,
        CAST(ROW('Köln') AS row(city varchar)) AS place""",
    "ALTER TABLE altered DROP COLUMN note",
    "ALTER TABLE altered ADD COLUMN note varchar FIRST",
    "ALTER TABLE altered ADD COLUMN place.country varchar",
    "ALTER TABLE altered RENAME COLUMN ratio TO share",
    "ALTER TABLE altered ALTER COLUMN id SET DATA TYPE bigint",
    "ALTER TABLE altered ALTER COLUMN share SET DATA TYPE double",
    "ALTER TABLE altered ALTER COLUMN price SET DATA TYPE decimal(20, 2)",
    "ALTER TABLE altered SET PROPERTIES partitioning = ARRAY['bucket(id, 2)'], sorted_by = ARRAY['share']",
    "COMMENT ON COLUMN altered.id IS 'the key'",
    "INSERT INTO altered VALUES ('added', 5000000000, 0.1e0, 123456789012345.25, ROW('東京', 'JP'))",
    "CREATE TABLE rolled_back AS SELECT 1 AS id",
    "TRUNCATE TABLE rolled_back",
    "INSERT INTO rolled_back VALUES 2",
    "CREATE VIEW notes COMMENT 'a view' AS SELECT id, a.note, b.note AS other FROM v2 a JOIN v3 b USING (id)",
    "CREATE TABLE people AS SELECT * FROM (VALUES (1, 'secret'), (3, 'filtered')) t(id, ssn)",
    "ALTER TABLE people RENAME COLUMN ssn TO tax_id",
    "ALTER TABLE people RENAME TO staff",
    "CREATE TABLE in_flight AS SELECT * FROM (VALUES 'deleted', 'stays') t(query)",
    "CREATE TABLE dropped AS SELECT 1 AS id",
]
TABLES = ["v2", "v3", "raised", "compacted", "altered", "rolled_back", "staff"]
READS = [
    *(f"SELECT * FROM {name} ORDER BY id" for name in [*TABLES, "notes"]),
    *(f'SELECT content, file_format, record_count FROM "{name}$files" ORDER BY 1, 2, 3' for name in TABLES),
    "SELECT id FROM altered WHERE id = 1 AND share = 0.5e0 AND price = 1.25",
    """SELECT table_name, table_type FROM information_schema.tables
        WHERE table_schema = 'shop' AND table_name <> 'dropped' ORDER BY 1""",
    """SELECT column_name, data_type FROM information_schema.columns
        WHERE table_schema = 'shop' AND table_name = 'altered' ORDER BY ordinal_position""",
]
READS_OF_BOB = ["SELECT * FROM staff", "SELECT tax_id FROM staff"]


@contextlib.contextmanager
def start(binary: Path, s3: S3, rest_url: str, coordinators: int, **settings: int) -> Iterator[list[Any]]:
    """Gives a cluster on `FOLDER` with one worker, the client of its admin, and that of `bob`."""
    security = Security(FOLDER / "security")
    (access := FOLDER / "access.toml").write_text(RULES)
    catalogs = [f"disk=warehouse:{FOLDER}/warehouse", f"bucket=warehouse:{PREFIX}/warehouse", f"rest={REST_URL}"]
    users = {"users": security.settings["users"]}
    coordinator = {"catalog": catalogs, "access": access, **users, **settings}
    options: dict[str, Any] = {
        "env": s3.env | security.env,
        "coordinator": coordinator,
        "worker": users,
        "init": not ANSWERS.exists(),
    }
    relay = Relay(rest_url.removeprefix("http://"), REST_ADDRESS)
    with relay, Cluster(FOLDER, None, store=f"{PREFIX}/store", binary=binary, address=HOST, **options) as cluster:
        cluster.start(coordinators, 1, token=security.tokens["root"])
        yield [cluster, *(cluster.client(token=security.tokens[user]) for user in ("root", "bob"))]


def answer(client: Client, sql: str, catalog: str) -> list[list[Any]] | str:
    """The rows, or the code of the refusal."""
    try:
        return json_rows(client, sql, catalog)
    except QueryFailed as failure:
        return failure.code


def snapshots(client: Client, table: str, catalog: str) -> list[Any]:
    sql = f'SELECT CAST(snapshot_id AS varchar) FROM "{table}$snapshots" ORDER BY committed_at'
    return [id for [id] in json_rows(client, sql, catalog)]


def fill(root: Client, catalog: str) -> list[str]:
    """Makes the tables. Returns the statements that read each of their snapshots."""
    root.query(f"CREATE SCHEMA {catalog}.shop")
    for sql in WRITES:
        json_rows(root, sql, catalog)
    first = snapshots(root, "rolled_back", catalog)[0]
    json_rows(root, f"ALTER TABLE rolled_back EXECUTE rollback_to_snapshot({first})", catalog)
    versions = [(table, id) for table in TABLES for id in snapshots(root, table, catalog)]
    return [f"SELECT * FROM {table} FOR VERSION AS OF {id} ORDER BY id" for table, id in versions]


def leave_writes_in_flight(cluster: Cluster, root: Client, gateway: Gateway) -> list[dict[str, str]]:
    """Leaves a commit that REST has made and not answered, a `DELETE` without a task in each catalog, and dropped
    tables that a query still reads. Returns the requests of the first two kinds."""
    is_made = threading.Event()

    def withhold_answer(request: Request) -> None:
        assert request.forward().status == 200
        is_made.set()
        threading.Event().wait()

    gateway.on("POST .*/tables/in_flight ", withhold_answer)
    sql = "MERGE INTO in_flight USING (VALUES 1) ON false WHEN NOT MATCHED THEN INSERT VALUES ('applied')"
    requests = [{"id": "applied", "sql": sql, "catalog": "rest", "schema": "shop"}]
    root.submit(**requests[0])
    wait_until(is_made.is_set, "the catalog to make the commit")
    cluster.workers[0].freeze()
    for catalog in CATALOGS:
        place = {"catalog": catalog, "schema": "shop"}
        root.submit("SELECT id + 1 FROM dropped", id=f"reader-{catalog}", **place)
        json_rows(root, "DROP TABLE dropped", catalog)
        requests.append({"id": f"delete-{catalog}", "sql": "DELETE FROM in_flight WHERE query LIKE '%ted'", **place})
        root.submit(**requests[-1])
    assert [root.status(sent["id"])["state"] for sent in requests] == ["running"] * len(requests)
    return requests


def make_archive(binary: Path, archive: Path) -> None:
    answers: dict[str, Any] = {"tables": TABLES, "rows": {}, "rows_of_bob": {}}
    with S3(FOLDER / "s3") as s3, IcebergRest(FOLDER / "rest") as rest, Gateway(rest.url) as gateway:
        with start(binary, s3, gateway.url, coordinators=1) as (cluster, root, bob):
            for catalog in CATALOGS:
                reads = [*READS, *fill(root, catalog)]
                answers["rows_of_bob"][catalog] = {sql: answer(bob, sql, catalog) for sql in READS_OF_BOB}
                answers["rows"][catalog] = {sql: json_rows(root, sql, catalog) for sql in reads}
            answers["in_flight"] = leave_writes_in_flight(cluster, root, gateway)
        for name in s3.objects(PREFIX):
            (file := OBJECTS / name).parent.mkdir(parents=True, exist_ok=True)
            s3.client.download_file(BUCKET, f"{PREFIX.rsplit('/', 1)[1]}/{name}", str(file))
    (FOLDER / "rest/rest.log").unlink()
    ANSWERS.write_text(json.dumps(answers))
    pack(archive, None)
