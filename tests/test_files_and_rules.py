"""A rule follows a table's files to whichever table reads them, and a column from one file to the next."""

import os
import shutil
from pathlib import Path

import boto3
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import wait_until
from harness.known_issues import outcome
from harness.services import emulators
from harness.services.gateway import Answer, Gateway
from harness.workloads.lake import ALWAYS
from tests.test_two_present_names import PARQUET

DENIED = "PERMISSION_DENIED"
PAY = pa.table({"id": [1], "salary": [9]})


class Scene:
    """`root` is an admin, and `bob` is under the rules."""

    def __init__(self, start_cluster, security, access: Path, rules: str, catalog: str | None):
        self.access, self.edits, self.tokens = access, 0, security.tokens
        access.write_text(f"rule = [{rules}]")
        self.cluster = start_cluster(coordinator={"access": access, "catalog": catalog})
        self.clients = {name: self.cluster.client(token=self.tokens[name], patience=20) for name in ("root", "bob")}

    def root(self, sql: str) -> list[tuple]:
        return self.clients["root"].query(sql).rows

    def bob(self, sql: str):
        return outcome(self.clients["bob"], sql)

    def edit(self, rules: str) -> None:
        self.edits += 1
        self.access.write_text(f"rule = [{{ table = 'edit_{self.edits}', allow = [] }}, {rules}]")
        wait_until(lambda: self.bob(f"TABLE edit_{self.edits}") == DENIED, "the edit")

    def log(self) -> str:
        return self.cluster.coordinators[0].process.log.read_text()


@pytest.fixture
def start(cluster_with_users, security, tmp_path):
    return lambda rules, catalog=None: Scene(cluster_with_users, security, tmp_path / "access.toml", rules, catalog)


@pytest.fixture
def rest(iceberg_rest):
    iceberg_rest.clear()
    iceberg_rest.pyiceberg().create_namespace("s")
    return iceberg_rest


def write(file: Path, rows: pa.Table) -> str:
    file.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(rows, file)
    return f"file://{file}"


def write_day(folder: Path, day: int, **columns) -> None:
    write(file := folder / f"{day}.parquet", pa.table({"id": [day]} | {name: [it] for name, it in columns.items()}))
    os.utime(file, (day * 86400, day * 86400))


def folder_of(scene: Scene, table: str) -> Path:
    [(file,)] = scene.root(f'SELECT "$path" FROM {table}')
    return Path(file.removeprefix("file:").removeprefix("//")).parent


@pytest.mark.parametrize("reads_between", [True, False])
def test_a_column_that_is_renamed_file_by_file_stays_hidden(start, tables, reads_between):
    scene = start("{ allow = ['read'], hidden_columns = ['ssn'] }")
    for day, column in enumerate(("ssn", "tax_id", "tin"), 1):
        write_day(tables / "people", day, **{column: "secret"}, city="Oslo")
        if reads_between or day == 3:
            assert scene.bob("TABLE people ORDER BY id") == [(it, "Oslo") for it in range(1, day + 1)]
    for day in (1, 2):
        (tables / f"people/{day}.parquet").unlink()
    assert scene.bob("TABLE people") == [(3, "Oslo")]

    assert "add 'tin' to reused_names" in scene.log()
    scene.edit("{ allow = ['read'], hidden_columns = ['ssn'], reused_names = ['tin'] }")
    assert scene.bob("TABLE people") == [(3, "secret", "Oslo")]


def test_a_renamed_column_stays_hidden_though_the_older_file_is_written_again(start, tables):
    scene = start("{ allow = ['read'], hidden_columns = ['ssn'] }")
    write_day(tables / "people", 1, ssn="secret")
    assert scene.bob("TABLE people") == [(1,)]
    write_day(tables / "people", 2, tax_id="secret")
    (tables / "people/1.parquet").touch()
    assert scene.bob("TABLE people ORDER BY id") == [(1,), (2,)]


def test_among_sparse_files_a_column_that_shares_one_with_the_hidden_column_is_shown(start, tables):
    scene = start("{ allow = ['read'], hidden_columns = ['email'] }")
    for day, columns in enumerate([{"email": "secret"}, {"url": "x"}, {"email": "secret", "plan": "free"}], 1):
        write_day(tables / "events", day, **columns)
    assert scene.bob("SELECT plan FROM events WHERE id = 3") == [("free",)]


def test_a_mask_and_a_filter_refuse_a_column_that_is_renamed_file_by_file(start, tables):
    scene = start("""{ table = 'masked', allow = ['read'], masks = { held = "'*'" } },
        { table = 'filtered', allow = ['read'], filter = 'held IS NULL' }""")
    for table, rows in ("masked", [(1, "*")]), ("filtered", []):
        write_day(tables / table, 1, held="secret")
        assert scene.bob(f"TABLE {table}") == rows
        write_day(tables / table, 2, lawyer="secret")
        assert scene.bob(f"TABLE {table}") == DENIED


@pytest.mark.parametrize(
    "limit", ["hidden_columns = ['ssn']", """masks = { ssn = "'*'" }""", "filter = 'ssn IS NULL OR id > 0'"]
)
def test_daily_files_may_add_and_drop_columns(start, tables, limit):
    scene = start(f"{{ allow = ['read'], {limit} }}")
    days = [
        {"ssn": "s", "city": "x"},
        {"ssn": "s", "city": "x", "note": "x"},
        {"ssn": "s", "note": "x"},
        {"note": "x", "age": 7},
        {"note": "x", "age": 7, "mail": "x"},
    ]
    for day, columns in enumerate(days, 1):
        shown = {name: value for name, value in columns.items() if name != "ssn"}
        for table in ("read_daily", "read_at_last"):
            write_day(tables / table, day, **columns)
            if table == "read_daily" or day == len(days):
                assert scene.bob(f"SELECT {', '.join(shown)} FROM {table} WHERE id = {day}") == [(*shown.values(),)]


def test_a_later_rule_follows_one_of_many_renamed_columns(start, write_table, tables):
    scene = start("{ allow = ['read'], hidden_columns = ['ssn'] }")
    for prefix in ("old", "new"):
        shutil.rmtree(tables / "wide", ignore_errors=True)
        write_table("wide", "SELECT 1 id, " + ", ".join(f"'x' {prefix}_{it:03}" for it in range(200)))
        assert scene.bob(f"SELECT id, {prefix}_199 FROM wide") == [(1, "x")]
    for limit, expected in [
        ("hidden_columns = ['old_199']", DENIED),
        ("hidden_columns = ['o*_199']", DENIED),
        ("hidden_columns = ['old_200', '*_ssn']", [(1, "x")]),
    ]:
        scene.edit(f"{{ allow = ['read'], {limit} }}")
        assert (scene.bob("SELECT id FROM wide"), scene.bob("SELECT id, new_199 FROM wide")) == ([(1,)], expected), (
            limit
        )


@pytest.mark.parametrize("by", ["holdfast", "another engine"])
def test_a_folder_stays_under_the_rule_for_a_servers_table_that_was_renamed(start, rest, tables, by):
    scene = start("{ table = 'pay', allow = [] }, { allow = ['read'] }", f"lake={rest.url}")
    scene.root("CREATE TABLE lake.s.pay AS SELECT 9 salary")
    (tables / "raw").symlink_to(folder_of(scene, "lake.s.pay"))
    if by == "holdfast":
        scene.root("ALTER TABLE lake.s.pay RENAME TO wages")
    else:
        rest.pyiceberg().rename_table("s.pay", "s.wages")
    scene.root("CREATE TABLE lake.s.pay AS SELECT 1 salary")
    assert (scene.root("TABLE raw"), scene.bob("TABLE raw")) == ([(9,)], DENIED)

    # One that has never seen the table under its old name.
    first = scene.cluster.coordinators[0]
    scene.cluster.add_coordinator()
    # The worker learns of it from the first.
    scene.cluster.wait_ready(token=scene.tokens["root"])
    first.kill()
    scene.clients["bob"] = scene.cluster.client(token=scene.tokens["bob"], patience=20)
    assert scene.bob("TABLE raw") == DENIED
    scene.edit("{ table = 'pay', allow = [] }, { allow = ['read'], renamed_from = ['s.pay'] }")
    assert scene.bob("TABLE raw") == [(9,)]


def test_the_folder_of_a_model_that_dbt_has_rebuilt_stays_open(start, rest, tables):
    scene = start("{ table = '*__dbt_*', allow = [] }, { allow = ['read'] }", f"lake={rest.url}")
    for build in range(3):
        scene.root(f"CREATE TABLE lake.s.orders__dbt_tmp AS SELECT {build} id")
        scene.root("ALTER TABLE IF EXISTS lake.s.orders RENAME TO orders__dbt_backup")
        scene.root("ALTER TABLE lake.s.orders__dbt_tmp RENAME TO orders")
        scene.root("DROP TABLE IF EXISTS lake.s.orders__dbt_backup")
        (tables / f"raw{build}").symlink_to(folder_of(scene, "lake.s.orders"))
        assert scene.bob("TABLE lake.s.orders") == scene.bob(f"TABLE raw{build}") == [(build,)]


def test_an_imported_file_stays_under_the_rule_for_its_table(start, rest):
    rules = """{ table = 'denied', allow = [] }, { table = 'hiding', allow = ['read'], hidden_columns = ['salary'] },
        { table = 'masked', allow = ['read'], masks = { salary = '0' } }, { table = 'fixed', allow = ['read'] }"""
    scene, other = start(rules + ", { allow = ['read', 'write'] }", f"lake={rest.url}"), rest.pyiceberg()
    for name, expected in [("denied", DENIED), ("hiding", [(1,)]), ("masked", [(1, 0)]), ("fixed", [(1, 9)])]:
        source, copy = (other.create_table(f"s.{it}", PAY.schema) for it in (name, f"copy_{name}"))
        assert scene.bob(f"TABLE lake.s.copy_{name}") == []
        file = write(Path(source.location().removeprefix("file:").removeprefix("//")) / "day=1/0.parquet", PAY)
        for table in (source, copy):
            table.add_files([file])
        assert scene.bob(f"TABLE lake.s.copy_{name}") == expected, name
    for sql in [
        "SELECT count(*) FROM lake.s.copy_denied",
        "SELECT * FROM lake.s.copy_denied FOR VERSION AS OF 'main'",
        'TABLE lake.s."copy_hiding$files"',
        "UPDATE lake.s.copy_masked SET id = salary",
        "ALTER TABLE lake.s.copy_hiding EXECUTE optimize",
        "ALTER TABLE lake.s.copy_hiding RENAME COLUMN salary TO wage",
    ]:
        assert scene.bob(sql) == DENIED, sql
    assert scene.bob("UPDATE lake.s.copy_fixed SET id = 2") == [(1,)]

    scene.root("ALTER TABLE lake.s.copy_hiding RENAME COLUMN salary TO wage")
    assert scene.bob("TABLE lake.s.copy_hiding") == [(1,)]
    scene.root("ALTER TABLE lake.s.denied RENAME TO gone")
    assert scene.bob("TABLE lake.s.copy_denied") == DENIED
    assert "renamed_from = ['s.denied']" in scene.log()
    scene.edit(rules + ", { allow = ['read'], renamed_from = ['s.denied'] }")
    assert scene.bob("TABLE lake.s.copy_denied") == [(1, 9)]


def test_daily_imports_from_a_closed_landing_place_stay_readable(start, rest, tables):
    rules = "{ catalog = 'holdfast', allow = [] }, { table = 'pay', allow = [] }, { allow = ['read'] }"
    scene, other = start(rules, f"lake={rest.url}"), rest.pyiceberg()
    other.create_table("s.pay", PAY.schema)
    orders = other.create_table("s.orders", PAY.schema)
    for day in range(1, 4):
        orders.add_files([write(tables / f"landing/{day}/0.parquet", PAY)])
        assert scene.bob("SELECT sum(id) FROM lake.s.orders") == [(day,)]
    assert scene.bob("TABLE holdfast.default.landing") == DENIED


def test_an_import_from_beside_a_denied_table_is_readable_below_a_folder_that_looks_like_a_partition(
    start, rest, tmp_path
):
    scene, other = start("{ table = 'pay', allow = [] }, { allow = ['read'] }", f"lake={rest.url}"), rest.pyiceberg()
    other.create_table("s.pay", PAY.schema, location=f"file://{tmp_path}/env=prod/pay")
    for name, source, expected in [("orders", "landing", [(1, 9)]), ("copy", "pay", DENIED)]:
        file = write(tmp_path / f"env=prod/{source}/day=1/0.parquet", PAY)
        other.create_table(f"s.{name}", PAY.schema).add_files([file])
        assert scene.bob(f"TABLE lake.s.{name}") == expected, name


def test_a_table_without_imports_does_not_wait_for_a_broken_neighbour(start, rest):
    with Gateway(rest.url) as gateway:
        scene = start("{ table = 'pay', allow = [] }, { allow = ['read'] }", f"lake={gateway.url}")
        for name in ("pay", "orders"):
            scene.root(f"CREATE TABLE lake.s.{name} AS SELECT 1 id")
        gateway.on(r"/tables/pay\b", lambda _: Answer(500, b"broken"), ALWAYS)
        assert scene.bob("TABLE lake.s.orders") == [(1,)]


def test_a_hive_table_with_a_part_of_a_denied_one_is_denied(start, tmp_path):
    lake = tmp_path / "lake"
    for folder in ("pay/day=1", "payments/day=1"):
        write(lake / folder / "0.parquet", PAY)
    with emulators.moto(tmp_path) as endpoint:
        glue = boto3.client("glue", endpoint_url=endpoint, region_name="eu-west-1")
        glue.create_database(DatabaseInput={"Name": "db"})

        def create(name: str, folder: str, partition: str | None = None) -> None:
            stored = PARQUET | {"Location": f"file://{lake}/{folder}", "Columns": [{"Name": "id", "Type": "bigint"}]}
            keys = [{"Name": "day", "Type": "int"}] if partition else []
            table = {"Name": name, "StorageDescriptor": stored, "PartitionKeys": keys}
            glue.create_table(DatabaseName="db", TableInput=table)
            if partition:
                stored = {"Values": ["1"], "StorageDescriptor": stored | {"Location": f"file://{lake}/{partition}"}}
                glue.create_partition(DatabaseName="db", TableName=name, PartitionInput=stored)

        create("pay", "pay", "pay/day=1")
        create("within", "pay/day=1")
        create("borrowing", "borrowing", "pay/day=1")
        create("payments", "payments", "payments/day=1")
        create("harmless", "harmless", "payments/day=1")
        catalog = f"glue=glue://eu-west-1?endpoint={endpoint}"
        scene = start("{ table = 'pay', allow = [] }, { allow = ['read'] }", catalog)
        scene.root("TABLE glue.db.pay")
        for name, expected in {"within": DENIED, "borrowing": DENIED, "payments": [(1,)], "harmless": [(1,)]}.items():
            sql = f"SELECT id FROM glue.db.{name}"
            assert (scene.root(sql), scene.bob(sql)) == ([(1,)], expected), name
