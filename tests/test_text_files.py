"""Folders of CSV and JSON files, as people save them. Each gives the clean file's rows, or an error with its line."""

import csv
import datetime as dt
import gzip
import io
import json
import random
import uuid
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pytest

from harness import Cluster, QueryFailed
from harness.cluster import DISTRIBUTE

pytestmark = pytest.mark.xdist_group("text-files")

CSV = (
    'id,name,zip,price,day\n1,Zoë,00501,1234.50,2024-01-02\n2,"a, ""b""",10001,7.25,2024-03-04\n3,,94110,,2024-12-31\n'
)
ROWS = [
    (1, "Zoë", "00501", 1234.5, dt.date(2024, 1, 2)),
    (2, 'a, "b"', "10001", 7.25, dt.date(2024, 3, 4)),
    (3, None, "94110", None, dt.date(2024, 12, 31)),
]
HEADER, *LINES = CSV.splitlines(keepends=True)
OBJECTS = [{"id": 1, "tags": ["a"], "at": {"x": 1.5}}, {"at": None, "id": 2, "tags": []}]
JSON = "".join(json.dumps(it) + "\n" for it in OBJECTS)


class Folders:
    def __init__(self, root: Path, cluster: Cluster):
        self.root, self.client = root, cluster.client()

    def table(self, files: dict[str, str | bytes]) -> str:
        name = f"t{uuid.uuid4().hex}"
        for path, contents in files.items():
            (file := self.root / name / path).parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(contents.encode() if isinstance(contents, str) else contents)
        return name

    def rows(self, sql: str) -> list[tuple]:
        return self.client.query(sql).rows

    def failure(self, sql: str) -> str:
        with pytest.raises(QueryFailed) as raised:
            self.rows(sql)
        return f"{raised.value.code}: {raised.value.message}"


@pytest.fixture(scope="module")
def folders(tmp_path_factory) -> Iterator[Folders]:
    root = tmp_path_factory.mktemp("tables")
    with Cluster(tmp_path_factory.mktemp("cluster"), root, coordinator=DISTRIBUTE) as cluster:
        yield Folders(root, cluster.start(1, 2))


def written(rows, **options) -> str:
    csv.writer(text := io.StringIO(), **options).writerows(rows)
    return text.getvalue()


def saved(**options) -> str:
    return written(csv.reader(io.StringIO(CSV)), **options)


SAVED = {
    "clean.csv": CSV,
    "bom.csv": CSV.encode("utf-8-sig"),
    "crlf.CSV": saved(),
    "cr.csv": saved(lineterminator="\r"),
    "unended.csv": CSV.rstrip(),
    "blank_rows.csv": "\n" + CSV.replace("\n2", "\n  \n2") + ",,,,\n\n",
    "semicolons.csv": saved(delimiter=";"),
    "declared.csv": "sep=;\r\n" + saved(delimiter=";"),
    "tabs.tsv": saved(delimiter="\t"),
    "pipes.csv": saved(delimiter="|"),
    "spaced.csv": saved(delimiter="|").replace("|", ", "),
    "empty_last_column.csv": CSV.replace("\n", ",\n"),
    "zipped.csv.gz": gzip.compress(HEADER.encode()) + gzip.compress("".join(LINES).encode()),
    "zipped.csv.zst": pa.compress(CSV.encode(), "zstd", asbytes=True),
}


@pytest.mark.parametrize("name", SAVED)
def test_a_file_gives_the_same_rows_however_it_was_saved(folders, name):
    assert folders.rows(f"SELECT * FROM {folders.table({name: SAVED[name]})} ORDER BY id") == ROWS


REFUSED = {
    "title.csv": ("Sales 2024\n\n" + CSV, 1, "title"),
    "title_and_semicolons.csv": ("Sales\n" + saved(delimiter=";"), 1, "title"),
    "padded_title.csv": ("Sales,,,,\n,,,,\n" + CSV, 3, "second header"),
    "details.csv": ("Exported,2024-01-01\n" + CSV, 2, "title"),
    "units.csv": (HEADER + ",,,EUR,\n" + "".join(LINES), 2, "units"),
    "totals.csv": (CSV + "Total,,,1241.75,\n", 5, "totals"),
    "psql.csv": ("town\nBonn\nKiel\n(2 rows)\n", 4, "count of the rows"),
    "sqlcmd.csv": ("n\r\n1\r\n2\r\n\r\n(2 rows affected)\r\n", 5, "count of the rows"),
    "sqlplus.csv": ("n\n1\n\n1 row selected.\n\n", 4, "count of the rows"),
    "no_header.csv": ("".join(LINES), 1, "row of values"),
    "one_row.csv": (LINES[0], 1, "row of values"),
    "no_header_above_codes.csv": ("ann,00501\nbob,00777\n", 1, "row of values"),
    "no_header_above_gaps.csv": ("ann,1\nbob,NA\ncy,3\n", 1, "row of values"),
    "no_header_above_addresses.csv": ("ann@example.org\nbob@example.org\n", 1, "row of values"),
    "no_header_above_ids.csv": ("".join(f"{uuid.UUID(int=7**n)},x{n}\n" for n in (44, 45)), 1, "row of values"),
    "no_header_above_categories.csv": ("ann,paris\nbob,rome\ncy,paris\ndi,paris\n", 1, "row of values"),
    "title_above_one_column.csv": ("Sales\nn\n1\n2\n3\n", 2, "title"),
    "joined.csv": (CSV + CSV, 5, "repeats the header"),
    "joined_with_marks.csv": (2 * CSV.encode("utf-8-sig"), 5, "repeats the header"),
    "joined_in_one_column.csv": ("n\n1\n2\nn\n3\n", 1, "repeats it"),
    "twins.csv": ("a,A\nx,y\n", 1, "two columns named"),
    "ambiguous.csv": ("a,b;c\n1,2;3\n", 1, "separator"),
    "short_row.csv": (CSV + "4,x\n", 5, "2 fields"),
    "open_quote.csv": (CSV + '4,"x,1,1,2024-01-01\n', 5, "never closed"),
    "latin.csv": (CSV.encode("cp1252"), 2, "not UTF-8"),
    "wide.csv": (CSV.encode("utf-16"), 1, "UTF-16"),
    "cut.csv.gz": (gzip.compress(CSV.encode())[:-4], 5, "cut short"),
    "endless.csv.gz": (gzip.compress(HEADER.encode() + b"x" * (9 << 20)), 2, "longer than 4 MiB"),
    "cut.jsonl": (JSON + '{"id": 3', 3, "not valid JSON"),
    "scalar.jsonl": (JSON + "3\n", 3, "not a JSON object"),
    "twice.jsonl": (JSON + '{"id": 3, "id": 4}', 3, "one key twice"),
}


@pytest.mark.parametrize("name", REFUSED)
def test_what_cannot_be_read_for_sure_is_refused_with_its_line(folders, name):
    contents, line, cause = REFUSED[name]
    failure = folders.failure(f"TABLE {folders.table({name: contents})}")
    assert failure.startswith("CORRUPT_FILE") and f"/{name}: line {line}: " in failure and cause in failure


@pytest.mark.parametrize(
    "contents",
    [
        "name,type\nid,int\nname,text\n",
        "user,action\n" + "user,login\nroot,login\n" * 3,
        "col1,col2\nval1,val2\n",
        "town,0-17,18-64\nrome,1,2\n",
        "town,2023,2024\nrome,1,NA\noslo,NA,2\n",
        "town,2023,2024\n",
        "zip,mail\n00501,ann@example.org\n",
    ],
)
def test_names_that_are_a_little_like_values_are_a_header(folders, contents):
    assert folders.rows(f"SELECT count(*) FROM {folders.table({'a.csv': contents})}") == [(contents.count("\n") - 1,)]


@pytest.mark.parametrize("values", [["Bonn", "Kiel", "(2 rowers)"], ["+1.5", "1.5", "2.5"]], ids=["last", "first"])
def test_a_value_that_is_a_little_like_a_note_is_a_row(folders, values):
    table = folders.table({"a.csv": "\n".join(["code", *values, ""])})
    assert sorted(folders.rows(f"TABLE {table}")) == sorted((value,) for value in values)


def test_a_part_without_a_header_is_told_by_the_other_files(folders):
    table = folders.table({"a.csv": "name,city\nann,paris\n", "b.csv": "bob,rome\ncy,oslo\n"})
    assert "/b.csv: line 1: it names no column that another file has" in folders.failure(f"TABLE {table}")


@pytest.mark.parametrize(
    "value",
    ["007", "+49", "1e5", "NA", "0x1F", "1,5", "12345678901234567890", "0.12345678901234567891", "01/02/2024", " a "],
)
def test_text_stays_text(folders, value):
    table = folders.table({"a.csv": written([["n", "code"], [1, 5], [2, value]])})
    assert folders.rows(f"SELECT code FROM {table} ORDER BY n") == [("5",), (value,)]


def test_values_that_differ_only_in_their_last_zeros_stay_apart(folders):
    files = {"a.csv": "version,price\n1.1,27.50\n1.9,7.5\n2,0\n2.0,0.0\n1.10,27.50\n", "b.csv": "price\n27.5\n"}
    rows = folders.rows(f"SELECT version, price FROM {folders.table(files)} ORDER BY 1")
    assert rows == [("1.1", 27.5), ("1.10", 27.5), ("1.9", 7.5), ("2", 0), ("2.0", 0), (None, 27.5)]


def test_types_are_those_that_hold_every_value(folders):
    columns = {
        "bigint": ["9007199254740993", " -1 "],
        "double": ["1", "1.5e-7"],
        "boolean": ["TRUE", "false"],
        "timestamp(6)": ["2024-01-02", "2024-01-02T03:04:05.5"],
        "timestamp(6) with time zone": ["2024-01-02 03:04:05+01", "2024-01-02T03:04:05Z"],
        "varchar": ["1.234", "12"],
    }
    table = folders.table({"a.csv": written([columns, *zip(*columns.values(), strict=True)], delimiter=";")})
    assert [(row[0], row[1]) for row in folders.rows(f"DESCRIBE {table}")] == [(it, it) for it in columns]
    assert folders.rows(f'SELECT max("bigint"), to_unixtime(min("timestamp(6) with time zone")) FROM {table}') == [
        (2**53 + 1, 1704161045)
    ]


def test_an_empty_field_is_null_unless_it_is_in_quotes_and_a_bare_quote_is_kept(folders):
    table = folders.table({"a.csv": 'n,s\n1,""\n2,\n', "b.csv": 'n,s\n3,5" pipe\n4,6" pipe\n'})
    assert folders.rows(f"SELECT s FROM {table} ORDER BY n") == [("",), (None,), ('5" pipe',), ('6" pipe',)]


def test_files_may_differ_and_have_partitions_and_notes(folders):
    files = {"day=1/a.csv": "n,code\n1,5\n", "day=2/b.csv.gz": gzip.compress(b"CODE;more;N\n007;x;2.5\n")}
    table = folders.table(files | {"README.txt": "notes", "manifest.json": "{}", "day=3/empty.csv": "", "_SUCCESS": ""})
    assert folders.rows(f"SELECT * FROM {table} ORDER BY n") == [(1, "5", None, 1), (2.5, "007", "x", 2)]
    assert "files=1" in str(folders.rows(f"EXPLAIN SELECT n FROM {table} WHERE day = 2"))
    [(path, size)] = folders.rows(f'SELECT "$path", "$file_size" FROM {table} WHERE n = 1')
    assert path.endswith("day=1/a.csv") and size == 11


@pytest.mark.parametrize("other", ["b.txt", "b.json", "b.xlsx", "b.csv.bak", "b.csv.bz2", "000000_0"])
def test_a_file_that_may_be_data_is_not_passed_over(folders, other):
    failure = folders.failure(f"TABLE {folders.table({'a.csv': CSV, other: CSV})}")
    assert failure.startswith("NOT_SUPPORTED") and other in failure


@pytest.mark.parametrize(
    "contents",
    [JSON, "\ufeff" + JSON.replace("\n", "\r\n\r\n"), json.dumps(OBJECTS), json.dumps(OBJECTS, indent=2)],
    ids=["lines", "windows", "array", "indented"],
)
def test_json_has_nested_types(folders, contents):
    table = folders.table({"a.json": contents})
    assert folders.rows(f"SELECT id, tags, at.x FROM {table} ORDER BY id") == [(1, ["a"], 1.5), (2, [], None)]


def test_json_of_mixed_kinds_or_beyond_doubles_keeps_its_text(folders):
    table = folders.table(
        {"a.jsonl": '{"a": 1, "b": 12345678901234567890123}\n', "b.ndjson": '{"a": {"x": [1]}, "c": "7"}'}
    )
    assert sorted(folders.rows(f"TABLE {table}")) == [("1", "12345678901234567890123", None), ('{"x": [1]}', None, "7")]


@pytest.mark.parametrize(
    ("name", "head", "row", "late", "cause"),
    [
        ("a.csv", "n,s\n", "1,{}\n", "007,x\n", "in n, the value is not a bigint"),
        ("a.csv", "n,s\n", "1.5,{}\n", "9007199254740993,x\n", "in n, the value is not a double"),
        ("a.jsonl", "\n", '{{"n":1,"s":"{}"}}\n', '{"n":1.5}\n', "in n, the value is not a bigint"),
        ("a.jsonl", "\n", '{{"n":1,"s":"{}"}}\n', '{"other":1}\n', "it has a key that the sample"),
    ],
)
def test_a_value_after_the_sample_is_never_changed_or_dropped(folders, name, head, row, late, cause):
    table = folders.table({name: head + row.format("x" * 1000) * 9000 + late})
    assert f"{name}: line 9002: {cause}" in folders.failure(f"SELECT max(n), max(s) FROM {table}")
    assert folders.rows(f"SELECT count(*), max(length(s)) FROM {table}") == [(9001, 1000)]


def test_a_large_file_with_quoted_line_ends_is_read_by_many_tasks(folders):
    generator = random.Random(0)
    notes = [
        "".join(generator.choices(['"', ",", "\n", "7,x\n" * 40], k=generator.randrange(1, 40))) for _ in range(999)
    ]
    rows = [(n, notes[n % 999]) for n in range(32_000)]
    table = folders.table({"a.csv": written([("n", "note"), *rows])})
    result = folders.client.query(f"SELECT count(*), sum(n), sum(n * length(note)) FROM {table}")
    assert result.rows == [(len(rows), sum(n for n, _ in rows), sum(n * len(note) for n, note in rows))]
    assert folders.client.status(result.id)["stats"]["tasks_finished"] > 3


def test_a_row_of_totals_is_refused_at_the_end_of_a_large_file_too(folders):
    table = folders.table({"a.csv": "s,n\n" + f"{'x' * 1000},1\n" * 9000 + "Total,9000\n,\n"})
    assert "a.csv: line 9002: it looks like a row of totals" in folders.failure(f"SELECT sum(n) FROM {table}")
