"""Tables that SQL declares over files that are there, and the places that it may name. `root` is an admin."""

import gzip
import uuid
from collections.abc import Iterator
from pathlib import Path

import boto3
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Client, Cluster, QueryFailed, wait_until
from harness.cluster.security import Security
from harness.known_issues import outcome
from harness.services import emulators
from harness.services.gateway import Gateway
from harness.services.s3 import s3_env
from harness.workloads.lake import Lake, lake_cluster
from harness.workloads.shared_files import on_disk

pytestmark = pytest.mark.xdist_group("external-tables")

RULES = """
[[rule]]
table = "secret*"
allow = ["read"]
hidden_columns = ["n"]

[[rule]]
catalog = "holdfast"
table = "closed"
allow = []

[[rule]]
users = ["ann"]
allow = ["read", "write", "external_location"]

[[rule]]
allow = ["read", "write"]
"""


class Place:
    """The cluster itself lies below its --external-location, as a careless operator might have it."""

    def __init__(self, folder: Path, cluster: Cluster, gateway: Gateway, endpoint: str, security: Security):
        self.open, self.cluster, self.gateway, self.security = folder, cluster, gateway, security
        keys = {"aws_access_key_id": "key", "aws_secret_access_key": "not-a-secret"}
        self.glue = boto3.client("glue", "us-east-1", endpoint_url=endpoint, **keys)

    def rows(self, sql: str, user: str = "ann") -> list:
        return self.cluster.client(**self.security.client_options(user)).query(sql).rows

    def failure(self, sql: str, user: str = "ann") -> str:
        with pytest.raises(QueryFailed) as raised:
            self.rows(sql, user)
        return f"{raised.value.code}: {raised.value.message}"

    def folder(self, files: dict[str, str], name: str = "") -> Path:
        folder = self.open / (name or f"t{uuid.uuid4().hex}")
        for path, text in files.items():
            (folder / path).parent.mkdir(parents=True, exist_ok=True)
            (folder / path).write_text(text)
        return folder


def create(name: str, location: object, columns: str = "n bigint", options: str = "format = 'TEXTFILE'") -> str:
    return f"CREATE TABLE g.db.{name} ({columns}) WITH (external_location = '{location}', {options})"


@pytest.fixture(scope="module")
def place(tmp_path_factory) -> Iterator[Place]:
    folder = tmp_path_factory.mktemp("open")
    for name in "security", "rules", "tables/closed", "tables/public":
        (folder / name).mkdir(parents=True)
    (rules := folder / "rules/access.toml").write_text(RULES)
    security = Security(folder / "security")
    with emulators.moto(tmp_path_factory.mktemp("moto")) as endpoint, Gateway(endpoint) as gateway:
        catalogs = [f"g=glue://us-east-1?endpoint={gateway.url}", f"local=warehouse:{folder}/warehouse"]
        options = security.cluster_options(access=rules, catalog=catalogs, external_location=folder)
        options["env"] |= s3_env(endpoint)
        with Cluster(folder / "cluster", folder / "tables", **options) as cluster:
            place = Place(folder, cluster.start(1, 1, **security.client_options()), gateway, endpoint, security)
            place.glue.create_database(DatabaseInput={"Name": "db"})
            yield place


def test_a_table_is_declared_read_and_dropped_and_its_files_stay(place):
    folder = place.folder({"a.csv": 'id;name\n007;"a;b"\n'})
    options = "format = 'CSV', csv_separator = ';', skip_header_line_count = 1"
    place.rows(sql := create(folder.name, folder, "id varchar, name varchar", options))
    assert place.rows(f"TABLE g.db.{folder.name}", "bob") == [("007", "a;b")]
    assert place.failure(sql).startswith("ALREADY_EXISTS")
    place.rows(sql.replace("TABLE", "TABLE IF NOT EXISTS"))
    assert "read-only" in place.failure(f"INSERT INTO g.db.{folder.name} VALUES ('1', 'x')")
    place.rows(f"DROP TABLE g.db.{folder.name}")
    place.rows(f"DROP TABLE IF EXISTS g.db.{folder.name}")
    assert place.failure(f"TABLE g.db.{folder.name}").startswith("TABLE_NOT_FOUND") and (folder / "a.csv").exists()


def test_a_table_that_is_declared_anew_over_the_same_files_reuses_nothing(place):
    folder = place.folder({"a": "1,2;3\n" * 50_000})
    for separator, expected in [(",", "1"), (";", "1,2")]:
        place.rows(create(folder.name, folder, "s varchar", f"format = 'CSV', csv_separator = '{separator}'"))
        for _ in range(2):
            assert place.rows(f"SELECT s, count(*) FROM g.db.{folder.name} GROUP BY 1") == [(expected, 50_000)]
        place.rows(f"DROP TABLE g.db.{folder.name}")


def test_partitions_follow_their_folders_as_far_as_the_mode_says(place):
    folder = place.folder({"day=1/k=a%2Fb/0": "1\n", "day=2/k=c/0": "2\n", "DAY=3/k=c/0": "3\n", "other/0": "9\n"})
    options = "format = 'TEXTFILE', partitioned_by = ARRAY['day', 'k']"
    place.rows(create(folder.name, folder, "n bigint, day integer, k varchar", options))

    def synced(arguments: str) -> list:
        place.rows(f"CALL g.system.sync_partition_metadata('db', '{folder.name}', {arguments})")
        return sorted(place.rows(f'TABLE g.db."{folder.name}$partitions"'))

    assert synced("'DROP'") == [] and synced("'ADD'") == synced("'FULL'") == [(1, "a/b"), (2, "c")]
    (folder / "day=2").rename(folder / "day=4")
    assert synced("'add', false") == [(1, "a/b"), (2, "c"), (3, "c"), (4, "c")]
    assert synced("'FULL'") == [(1, "a/b"), (3, "c"), (4, "c")]
    assert place.rows(f"SELECT sum(n * day) FROM g.db.{folder.name}") == [(18,)]
    (folder / "day=x").mkdir()
    assert "day=x" in place.failure(f"CALL g.system.sync_partition_metadata('db', '{folder.name}', 'ADD')")


@pytest.mark.parametrize(
    ("columns", "options", "words"),
    [
        ("n bigint", "format = 'CSV'", "varchar"),
        ("n bigint", "format = 'ORC'", "ORC"),
        ("n bigint", "skip_header_line_count = 1", "format"),
        ("n bigint", "format = 'JSON', csv_separator = ';'", "only for CSV"),
        ("n varchar", "format = 'CSV', csv_separator = ';;'", "one ASCII character"),
        ("n varchar", "format = 'CSV', csv_separator = '\"'", "three different"),
        ("n bigint", "format = 'JSON', bucket_count = 2", "bucket_count"),
        ("a bigint, b bigint", "format = 'JSON', partitioned_by = ARRAY['a']", "last columns"),
        ("n bigint NOT NULL", "format = 'JSON'", "NOT NULL"),
        ("n uuid", "format = 'JSON'", "uuid"),
    ],
)
def test_a_definition_that_could_not_be_kept_is_refused(place, columns, options, words):
    assert words in place.failure(create("refused", place.folder({"a": ""}), columns, options))


def test_only_external_tables_are_created_or_dropped_and_no_rows_are_written(place):
    folder = place.folder({"a": "1\n"})
    options = f"WITH (format = 'JSON', external_location = '{folder}')"
    place.glue.create_table(DatabaseName="db", TableInput={"Name": "managed", "TableType": "MANAGED_TABLE"})
    for sql in [
        f"CREATE TABLE g.db.t {options} AS SELECT 1 AS n",
        f"CREATE TABLE local.default.t (n bigint) {options}",
        "CREATE TABLE g.db.t (n bigint) WITH (format = 'JSON')",
        "DROP TABLE g.db.managed",
    ]:
        assert place.failure(sql, "root").startswith("NOT_SUPPORTED"), sql
    place.glue.delete_table(DatabaseName="db", Name="managed")
    assert place.failure(create("t", folder).replace("g.db", "g.nowhere")).startswith("SCHEMA_NOT_FOUND")


def test_naming_a_place_is_a_right_of_its_own(place):
    folder = place.folder({"a": "1\n"})
    assert "may not name an external_location" in place.failure(create(folder.name, folder), "bob")
    place.rows(create(folder.name, folder), "root")


def test_nobody_names_a_place_outside_or_one_with_the_clusters_files(place, tmp_path):
    (link := place.open / "link").symlink_to(tmp_path)
    ((within := place.folder({"a": "1\n"})) / "b").symlink_to(tmp_path)
    for location in [tmp_path, f"{place.open}2", "s3://lake/t", link, within]:
        assert "not below an --external-location" in place.failure(create("t", location), "root"), location
    assert place.failure(create("t", f"{place.open}/tables/../.."), "root").startswith("INVALID_QUERY")
    [outputs] = place.cluster.workers[0].data_dir.glob("*/outputs")
    own = ["cluster/store", "cluster/store/audit", "cluster/ledger", "warehouse/_catalog", "rules", "security"]
    for location in [place.open / "cluster", outputs, outputs.parent.parent, *(place.open / it for it in own)]:
        assert "files of the cluster itself" in place.failure(create("t", location), "root"), location


def test_a_link_that_is_made_after_the_declaration_leads_to_nothing_private(place, tmp_path):
    (outside := tmp_path / "a").write_text("private\n")
    folder, shared = place.folder({"k=1/a": "own\n"}), place.folder({"a": "shared\n"})
    place.rows(create(folder.name, folder, "s varchar, k bigint", "format = 'TEXTFILE', partitioned_by = ARRAY['k']"))
    place.rows(f"CALL g.system.sync_partition_metadata('db', '{folder.name}', 'ADD')")
    read = f"SELECT s FROM g.db.{folder.name} ORDER BY s"
    (link := folder / "k=1/b").symlink_to(shared / "a")
    assert place.rows(read) == [("own",), ("shared",)]
    for target, words in [(outside, "not below"), (place.open / "rules/access.toml", "of the cluster itself")]:
        link.unlink()
        link.symlink_to(target)
        assert words in place.failure(read, "root"), target
    folder.joinpath("k=1").rename(folder / "_old")
    folder.joinpath("k=1").symlink_to(tmp_path)
    assert "not below" in place.failure(read, "root")


def with_configs(place: Place, new_cluster, *nodes: str) -> tuple[Cluster, list[Path]]:
    """Each node's --config has a folder to itself, below the --external-location."""
    settings = {"catalog": f"g=glue://us-east-1?endpoint={place.gateway.url}", "external_location": place.open}
    cluster = new_cluster(None, coordinator=settings)
    folders = [place.folder({"holdfast.toml": "# private\n"}) for _ in nodes]
    for role, folder in zip(nodes, folders, strict=True):
        getattr(cluster, f"add_{role}")(config=folder / "holdfast.toml")
    cluster.wait_ready()
    return cluster, folders


def test_no_nodes_config_is_read(place, new_cluster):
    cluster, folders = with_configs(place, new_cluster, "coordinator", "coordinator", "worker")
    client = Client([cluster.coordinators[0].url])
    assert [outcome(client, create(it.name, it, "s varchar")) for it in folders] == ["PERMISSION_DENIED"] * 3


def test_a_config_is_refused_as_soon_as_its_node_has_joined(place, new_cluster):
    cluster, _ = with_configs(place, new_cluster, "coordinator", "worker")
    client, folders = cluster.client(), [place.folder({"holdfast.toml": "# private\n"}) for _ in range(3)]
    for folder in folders:
        client.query(create(folder.name, folder, "s varchar"))
        worker = cluster.add_worker(config=folder / "holdfast.toml")
        wait_until(lambda id=worker.id: id in client.nodes(), "the worker to join")
        assert outcome(client, f"TABLE g.db.{folder.name}") == "PERMISSION_DENIED"


def test_a_config_is_not_read_from_a_table_that_is_older_nor_once_its_node_has_gone(place, new_cluster):
    cluster, _ = with_configs(place, new_cluster, "coordinator", "worker")
    folder = place.folder({"holdfast.toml": "# private\n"})
    cluster.client().query(create(folder.name, folder, "s varchar"))
    cluster.add_worker(config=folder / "holdfast.toml")
    wait_until(lambda: any(folder.name in it.read_text() for it in cluster.folder.glob("ledger/node-file/*")))
    for node in cluster.nodes:
        node.kill()

    assert outcome(cluster.start(1, 1).client(), f"TABLE g.db.{folder.name}") == "PERMISSION_DENIED"

    (folder / "holdfast.toml").rename(folder / "rows")
    assert cluster.client().query(f"TABLE g.db.{folder.name}").rows == [("# private",)]


def replace(place: Place, name: str) -> None:
    """As another engine would."""
    place.glue.delete_table(DatabaseName="db", Name=name)
    place.glue.create_table(DatabaseName="db", TableInput={"Name": name, "TableType": "MANAGED_TABLE"})


def test_a_drop_spares_a_table_that_takes_the_name_while_its_commit_is_noted(place):
    def replace_after_the_first_look(request):
        answer = request.forward()
        if not replaced and client.request("GET", f"/v1/queries/{folder.name}").status == 200:
            replaced.append(replace(place, folder.name))
        return answer

    folder, replaced = place.folder({"a": "1\n"}), []
    client = place.cluster.client(**place.security.client_options("root"))
    client.query(create(folder.name, folder))
    place.gateway.on(folder.name, replace_after_the_first_look, float("inf"))
    assert outcome(client, f"DROP TABLE g.db.{folder.name}", id=folder.name) == "TABLE_NOT_FOUND"
    assert place.glue.get_table(DatabaseName="db", Name=folder.name)["Table"]["TableType"] == "MANAGED_TABLE"
    place.glue.delete_table(DatabaseName="db", Name=folder.name)


def test_no_table_is_declared_over_one_that_is_restricted_for_its_user(place):
    secret = place.folder({"inner/a": "1\n"}, "around/secret")
    place.rows(create("secret", secret), "root")
    for location in [secret, secret / "inner", secret.parent, place.open / "tables/closed"]:
        assert "the access rules restrict" in place.failure(create("t", location)), location
    place.rows(create("public", place.open / "tables/public"))


def test_a_renamed_table_keeps_its_rule_from_one_that_is_declared_over_it(place):
    folder = place.folder({"a": "7\n"})
    place.rows(create("secret_moved", folder), "root")
    place.rows("TABLE g.db.secret_moved", "root")
    table = place.glue.get_table(DatabaseName="db", Name="secret_moved")["Table"]
    kept = {key: table[key] for key in ("TableType", "StorageDescriptor", "Parameters")}
    place.glue.create_table(DatabaseName="db", TableInput=kept | {"Name": "moved"})
    place.glue.delete_table(DatabaseName="db", Name="secret_moved")
    ann = place.cluster.client(**place.security.client_options("ann"))
    outcome(ann, create("over_moved", folder))
    for name in "moved", "over_moved":
        assert outcome(ann, f"SELECT n FROM g.db.{name}") in (
            "PERMISSION_DENIED",
            "COLUMN_NOT_FOUND",
            "TABLE_NOT_FOUND",
        )


def test_a_table_that_is_restricted_later_takes_its_rule_to_one_that_was_declared_over_it(place):
    folder = place.folder({"a": "1\n"})
    place.rows(create("secret_later", folder), "root")
    place.rows(create("early", folder), "root")
    assert place.rows("SELECT n FROM g.db.early", "root") == [(1,)]
    assert place.failure("SELECT n FROM g.db.early").startswith(("PERMISSION_DENIED", "COLUMN_NOT_FOUND"))


def test_upkeep_keeps_the_files_of_an_external_table_within_an_iceberg_table(place, tmp_path, iceberg_rest):

    settings = {"external_location": "/", "least_orphan_age_seconds": 0, "deletion_delay_seconds": 0}
    more = [f"g=glue://us-east-1?endpoint={place.gateway.url}"]
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url, more_catalogs=more, **settings) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        data = on_disk(lake.table().location()) / "data"
        for name in "kept", "orphans":
            (data / name).mkdir()
            (data / name / "a.parquet").write_text("1\n")
        assert lake.run(create("within", data / "kept")) == "complete"
        assert lake.run("ALTER TABLE t EXECUTE remove_orphan_files(retention_threshold => '0s')") == "complete"
        wait_until(lambda: not (data / "orphans/a.parquet").exists(), "the orphan to go")
        assert (data / "kept/a.parquet").exists()


@pytest.mark.parametrize("statement", ["create", "drop"])
def test_a_request_whose_answer_is_lost_has_its_effect_once(place, statement):
    folder = place.folder({"a": "1\n"})
    is_create = statement == "create"
    if not is_create:
        place.rows(create(folder.name, folder))
    target = "AWSGlue.CreateTable" if is_create else "AWSGlue.DeleteTable"
    is_it = lambda request: target in request.headers.values() and folder.name in str(request)  # noqa: E731
    place.gateway.on(folder.name, lambda request: (request.forward(), None)[is_it(request)], float("inf"))
    place.rows(create(folder.name, folder) if is_create else f"DROP TABLE g.db.{folder.name}")
    assert sum(map(is_it, place.gateway.seen)) == 1
    assert ((folder.name,) in place.rows("SHOW TABLES FROM g.db")) == is_create


@pytest.mark.parametrize("listed_files", [1, 100], ids=["packed", "listed"])
def test_each_partition_may_have_another_format(place, new_cluster, tmp_path, listed_files):
    text, serde = "org.apache.hadoop.mapred.TextInputFormat", "org.apache.hadoop.hive.serde2."
    parquet = "org.apache.hadoop.hive.ql.io.parquet."
    formats = {
        "csv": (text, f"{serde}OpenCSVSerde", "a.gz", gzip.compress(b'"1,2",b\n')),
        "json": (text, f"{serde}JsonSerDe", "a", b'{"b": "b", "a": "1,2"}'),
        "parquet": (f"{parquet}MapredParquetInputFormat", f"{parquet}serde.ParquetHiveSerDe", "a", b""),
        "text": (text, f"{serde}lazy.LazySimpleSerDe", "a", b"1,2\1b"),
    }
    name, columns = f"mixed_{listed_files}", "a varchar, b varchar, k varchar"
    place.rows(create(name, place.folder({"_": ""}), columns, "format = 'JSON', partitioned_by = ARRAY['k']"))
    for key, (input_format, library, file, contents) in formats.items():
        (folder := tmp_path / key).mkdir()
        (folder / file).write_bytes(contents)
        stored = {"Location": f"file://{folder}", "InputFormat": input_format}
        partition = {"Values": [key], "StorageDescriptor": stored | {"SerdeInfo": {"SerializationLibrary": library}}}
        place.glue.create_partition(DatabaseName="db", TableName=name, PartitionInput=partition)
    pq.write_table(pa.table({"b": ["b"], "a": ["1,2"]}), tmp_path / "parquet/a")
    settings = {"catalog": f"g=glue://us-east-1?endpoint={place.gateway.url}", "listed_files": listed_files}
    client = new_cluster(None, coordinator=settings).start(1, 1).client()
    assert sorted(client.query(f"TABLE g.db.{name}").rows) == [("1,2", "b", key) for key in formats]
