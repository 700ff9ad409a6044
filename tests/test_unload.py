"""`UNLOAD`: what its files hold, and where it may write. DuckDB and Python read the files back."""

import csv
import json
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pytest
import trino

from harness import Cluster, QueryFailed, wait_until
from harness.cluster import DISTRIBUTE
from harness.cluster.security import Security

pytestmark = pytest.mark.xdist_group("unload")

RULES = """
[[rule]]
users = ["ann"]
table = "closed"
allow = []

[[rule]]
users = ["ann"]
table = "people"
allow = ["read"]
filter = "n < 2"
masks = { name = "'hidden'" }

[[rule]]
users = ["ann"]
allow = ["read", "external_location"]

[[rule]]
users = ["bob"]
schema = "default"
allow = ["read", "write", "external_location"]
"""
NOTES = ["plain", "", None, 'a "quote", a comma', "two\nlines\r\n", " é😀 ", "\\N"]
ROWS = 70_000


class Exports:
    """A cluster all of whose files lie below its --external-location."""

    def __init__(self, folder: Path, cluster: Cluster, security: Security):
        self.open, self.cluster, self.security = folder, cluster, security

    def new(self) -> Path:
        return self.open / "out" / uuid.uuid4().hex

    def rows(self, sql: str, user: str = "root") -> list:
        return self.cluster.client(**self.security.client_options(user)).query(sql).rows

    def failure(self, sql: str, user: str = "root") -> str:
        with pytest.raises(QueryFailed) as raised:
            self.rows(sql, user)
        return f"{raised.value.code}: {raised.value.message}"

    def text(self, query: str, options: str, user: str = "root") -> str:
        self.rows(unload(query, place := self.new(), options), user)
        return "".join(file.read_bytes().decode() for file in data_files(place))


def unload(query: str, place: object, options: str = "format = 'CSV'") -> str:
    return f"UNLOAD ({query}) TO '{place}' WITH ({options})"


def data_files(place: Path) -> list[Path]:
    return sorted(file for file in place.rglob("*") if file.is_file() and not file.name.startswith("_"))


@pytest.fixture(scope="module")
def exports(tmp_path_factory) -> Iterator[Exports]:
    folder = tmp_path_factory.mktemp("open")
    tables = {"notes": "SELECT i AS n, $notes[i % 7 + 1] AS note FROM range($rows) t(i)"}
    tables |= dict.fromkeys(["closed", "people"], "SELECT i AS n, $notes[1] AS name FROM range($rows) t(i)")
    for name, select in tables.items():
        (folder / "tables" / name).mkdir(parents=True)
        rows = duckdb.sql(select, params={"notes": NOTES, "rows": ROWS})
        rows.write_parquet(str(folder / "tables" / name / "0.parquet"), row_group_size=10_000)
    (folder / "rules").mkdir()
    (rules := folder / "rules/access.toml").write_text(RULES)
    security = Security(folder / "security")
    settings = {"access": rules, "catalog": f"local=warehouse:{folder}/warehouse", "external_location": folder}
    options = security.cluster_options(**settings, **DISTRIBUTE, sweep_seconds=1)
    with Cluster(folder / "cluster", folder / "tables", **options) as cluster:
        yield Exports(folder, cluster.start(1, 2, **security.client_options()), security)


CSV = "read_csv('{}/*.csv*', columns = {{n: bigint, note: text}}, allow_quoted_nulls = false, auto_detect = false"


@pytest.mark.parametrize(
    ("options", "reader"),
    [
        ("format = 'PARQUET'", "read_parquet('{}/**/*.parquet')"),
        ("format = 'parquet', compression = 'snappy'", "read_parquet('{}/*.parquet')"),
        ("format = 'JSON'", "read_ndjson('{}/*.json')"),
        ("format = 'JSON', compression = 'GZIP'", "read_ndjson('{}/*.json.gz')"),
        ("format = 'CSV'", CSV + ", header = false)"),
        (
            "format = 'CSV', header = true, field_delimiter = ';', compression = 'gzip'",
            CSV + ", header = 1, sep = ';')",
        ),
    ],
)
def test_every_row_is_read_back(exports, options, reader):
    place = exports.new()
    assert exports.rows(unload("TABLE notes", place, options)) == [(ROWS,)]
    found = duckdb.sql(f"SELECT n, note FROM {reader.format(place)} ORDER BY n").fetchall()
    assert found == [(n, NOTES[n % 7]) for n in range(ROWS)]
    assert [file.name for file in place.iterdir() if file not in data_files(place)] == ["_SUCCESS"]


def test_values_are_spelled_without_loss(exports):
    query = """SELECT 1.50 AS "Exact", 1.5e0 AS d, nan() AS nan, -infinity() AS low, true AS b, NULL AS nothing,
        DATE '2024-02-29' AS day, TIMESTAMP '2024-02-29 01:02:03.123456789 Europe/Oslo' AS moment, X'00ff' AS bytes,
        JSON '{"a": [1]}' AS doc, MAP(ARRAY[DATE '2024-01-01'], ARRAY[ARRAY[1, NULL]]) AS m, ROW(1, 'x')"""
    moment = "2024-02-29 01:02:03.123456789 Europe/Oslo"
    assert json.loads(exports.text(query, "format = 'JSON'")) == {
        **{"Exact": 1.5, "d": 1.5, "nan": "NaN", "low": "-Infinity", "b": True, "nothing": None, "day": "2024-02-29"},
        **{"moment": moment, "bytes": "AP8=", "doc": {"a": [1]}, "m": {"2024-01-01": [1, None]}},
        "_col11": {"field0": 1, "field1": "x"},
    }
    nested = ['{"a":[1]}', '{"2024-01-01":[1,null]}', '{"field0":1,"field1":"x"}']
    assert list(csv.reader([exports.text(query, "format = 'CSV'")])) == [
        ["1.50", "1.5", "NaN", "-Infinity", "true", "", "2024-02-29", moment, "AP8=", *nested]
    ]


def test_a_lone_null_is_no_empty_line(exports):
    assert exports.text("VALUES 1, NULL", "format = 'CSV'") == '1\n""\n'


def test_the_files_in_the_order_of_their_names_keep_the_order_of_the_query(exports):
    text = exports.text("SELECT n FROM notes ORDER BY n % 10, n DESC", "format = 'CSV'")
    assert [int(line) for line in text.split()] == sorted(range(ROWS), key=lambda n: (n % 10, -n))


@pytest.mark.parametrize("options", ["format = 'PARQUET'", "format = 'CSV', header = true", "format = 'JSON'"])
def test_no_rows_make_no_data_file(exports, options):
    place = exports.new()
    assert exports.rows(unload("SELECT * FROM notes WHERE n < 0", place, options)) == [(0,)]
    assert [file.name for file in place.iterdir()] == ["_SUCCESS"]


def test_it_never_writes_among_files(exports):
    (place := exports.new()).joinpath("below").mkdir(parents=True)
    (theirs := place / "below/theirs").write_text("x")
    assert exports.failure(unload("SELECT 1", place)).startswith("ALREADY_EXISTS")
    assert "is no folder" in exports.failure(unload("SELECT 1", theirs))
    assert data_files(place) == [theirs] and theirs.read_text() == "x"
    assert "stages its files" in exports.failure(unload("SELECT 1", place / f"_holdfast-{place.name}"))
    theirs.unlink()
    exports.rows(unload("SELECT 1", f"{place}/"))
    assert exports.failure(unload("SELECT 2", place)).startswith("ALREADY_EXISTS")


@pytest.mark.parametrize("way", ["nowhere/x", "x" * 256, "new/" + "x" * 256], ids=["link", "long", "long_below_new"])
def test_a_folder_that_cannot_be_made_is_no_outage_to_wait_for(exports, way):
    (folder := exports.new()).mkdir(parents=True)
    (folder / "nowhere").symlink_to(folder / "missing")
    assert "is no folder" in exports.failure(f"EXPLAIN {unload('SELECT 1', folder / way)}")
    assert "is no folder" in exports.failure(unload("SELECT 1", folder / way))


def test_of_several_to_one_place_one_wins(exports):
    def attempt(number: int) -> int | None:
        try:
            exports.rows(unload(f"SELECT {number} FROM notes", place))
        except QueryFailed as error:
            assert error.code == "ALREADY_EXISTS"
            return None
        return number

    place = exports.new()
    with ThreadPoolExecutor(4) as pool:
        [winner] = filter(None, pool.map(attempt, range(1, 5)))
    assert "".join(file.read_text() for file in data_files(place)) == f"{winner}\n" * ROWS
    wait_until(lambda: not list(place.glob("_holdfast-*")), "the losers' files to be collected")


def test_one_that_fails_or_is_explained_leaves_the_place_free(exports):
    place = exports.new()
    exports.rows(f"EXPLAIN {unload('TABLE notes', place)}")
    assert not place.exists()
    assert "DIVISION_BY_ZERO" in exports.failure(unload(f"SELECT 1 / (n - {ROWS - 1}) FROM notes", place))
    assert exports.rows(unload("SELECT 7", place)) == [(1,)]
    assert [file.read_text() for file in data_files(place)] == ["7\n"]


def test_filters_and_masks_hold(exports):
    assert exports.text("SELECT * FROM people ORDER BY n", "format = 'CSV'", "ann") == "0,hidden\n1,hidden\n"
    assert exports.failure(unload("TABLE closed", exports.new()), "ann").startswith("PERMISSION_DENIED")


def test_the_right_to_declare_some_tables_is_not_enough(exports):
    assert "a rule for all tables" in exports.failure(unload("SELECT 1", exports.new()), "bob")


@pytest.mark.parametrize(
    "place", ["", "cluster/store/x", "cluster/ledger/x", "warehouse/x", "rules", "../x", "link/x", "to_store/x"]
)
def test_places_that_not_even_an_admin_may_name(exports, place, tmp_path):
    for name, target in [("link", tmp_path), ("to_store", exports.open / "cluster/store")]:
        (exports.open / name).unlink(missing_ok=True)
        (exports.open / name).symlink_to(target)
    expected = "INVALID_QUERY" if ".." in place else "PERMISSION_DENIED"
    assert exports.failure(unload("SELECT 1", f"{exports.open}/{place}")).startswith(expected)
    assert exports.failure(unload("SELECT 1", tmp_path)).startswith("PERMISSION_DENIED")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("table", ["closed", "people", "notes"])
def test_no_rows_are_added_to_a_table_that_the_user_may_not_write(exports, table):
    place = exports.open / "tables" / table / "more"
    assert exports.failure(unload("SELECT 1 AS n", place, "format = 'PARQUET'"), "ann").startswith("PERMISSION_DENIED")


@pytest.mark.parametrize(
    ("query", "options", "message"),
    [
        ("SELECT 1", "format = 'ORC'", "not 'ORC'"),
        ("SELECT 1", "compression = 'GZIP'", "needs a format"),
        ("SELECT 1", "format = 'CSV', compression = 'SNAPPY'", "'GZIP' or 'NONE'"),
        ("SELECT 1", "format = 'CSV', field_delimiter = '\"'", "one ASCII character"),
        ("SELECT 1", "format = 'JSON', header = true", "only for CSV"),
        ("SELECT 1", "format = 'CSV', heder = true", "no property 'heder'"),
        ("SELECT 1 AS a", "format = 'CSV', partitioned_by = ARRAY['a']", "NOT_SUPPORTED"),
        ("SELECT 1 AS a, 2 AS A", "format = 'JSON'", "two columns"),
        ("SELECT ARRAY[X'ff']", "format = 'JSON'", "array(varbinary)"),
        ("SELECT CAST(ROW(1, 2) AS ROW(a int, a int))", "format = 'JSON'", "row(a integer, a integer)"),
        ("SELECT ARRAY[CAST(ROW(1, 2) AS ROW(field1 int, int))]", "format = 'CSV'", "row(field1 integer, integer)"),
        ("SELECT json_array_get('[\"bare\"]', 0)", "format = 'JSON'", "not valid JSON"),
    ],
)
def test_a_mistake_is_named(exports, query, options, message):
    assert message in exports.failure(unload(query, exports.new(), options))


def test_trinos_client_gets_the_count(exports):
    login = trino.auth.JWTAuthentication(exports.security.tokens["ann"])
    cursor = exports.security.trino_connection(exports.cluster.urls()[0], auth=login).cursor()
    cursor.execute(unload("SELECT * FROM notes WHERE n < ?", place := exports.new()), [3]).fetchall()
    assert (cursor.update_type, cursor.rowcount, len(data_files(place))) == ("UNLOAD", 3, 1)
