"""CSV, TEXTFILE and JSON tables in a real Hive Metastore, compared with a real Trino's reading."""

import gzip
import itertools
import json
import random
from pathlib import Path

import pytest
from trino.exceptions import TrinoQueryError

pytestmark = pytest.mark.xdist_group("lakehouse")

TYPES = ["tinyint", "integer", "bigint", "real", "double", "decimal(5,2)", "boolean", "date", "timestamp(6)"]
TYPES += ["varchar", "varchar(2)", "varbinary"]
VALUES = """1|-0|+7|007|0x1F|1.|.5|1.995|-1.5|1e2|1E-7|1.50|200|99999999999|9223372036854775808
|1d| 1|1 |NaN|-Infinity|inf||\\N|TRUE|false|yes|2024-01-02|2024-2-30
|2024-01-02 03:04:05.678|2024-01-02T03:04|2024-01-02T03:04:05+01:00|2024-01-02 25:00:00
|2024-01-02 03:04|1700000000|1700000000123|0001-01-01|aGk=|a-_b|héllo""".replace("\n", "").split("|")
NAMES = (f"text_{number}" for number in itertools.count())


def declare(house, folder: Path, columns: str, options: str, files: dict[str, str | bytes]) -> str:
    for path, contents in files.items():
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_bytes(contents.encode() if isinstance(contents, str) else contents)
    table = f"metastore.db.{next(NAMES)}"
    house.trino(f"CREATE TABLE {table} ({columns}) WITH (external_location = 'file://{folder}', {options})")
    return table


def differences(house, sql: str) -> list:
    """Rows that only one engine gives. NaN equals itself here, and a failure equals any other."""

    def answer(engine) -> list[str]:
        try:
            return [repr(row) for row in engine(sql)]
        except TrinoQueryError:
            return ["fails"]

    theirs, ours = answer(house.trino), answer(house.holdfast)
    return [] if ours == theirs else [(sql, sorted(set(theirs) - set(ours)), sorted(set(ours) - set(theirs)))]


@pytest.mark.parametrize(
    ("format", "codec"), [("TEXTFILE", "GZIP"), ("TEXTFILE", "NONE"), ("JSON", "ZSTD"), ("OPENX_JSON", "GZIP")]
)
def test_what_trino_writes(lakehouse, format, codec):
    table, cursor = f"metastore.db.{next(NAMES)}", lakehouse.connect("trino").cursor()
    cursor.execute(f"SET SESSION metastore.compression_codec = '{codec}'").fetchall()
    cursor.execute(
        f"""CREATE TABLE {table} WITH (format = '{format}', partitioned_by = ARRAY['status']) AS
        SELECT orderkey, nullif(shippriority, orderkey % 2) priority, totalprice,
            CAST(totalprice AS decimal(12, 2)) exact,
            orderdate, CAST(orderdate AS timestamp(6)) + INTERVAL '1.5' SECOND seen, custkey > 700 big, comment,
            ARRAY[clerk, NULL] clerks, map(ARRAY[custkey], ARRAY[ARRAY[1, 2]]) lookup,
            CAST(ROW(orderkey, ROW(clerk)) AS ROW(a bigint, b ROW(c varchar))) nested, orderstatus status
        FROM tpch.tiny.orders WHERE orderkey < 300"""
    ).fetchall()
    selects = ["*", "count(*)", 'nested.b.c, "$file_size", regexp_extract("$path", \'status=.*\')']
    lakehouse.agree(lakehouse.trino, *(f"SELECT {it} FROM {table} WHERE status <> 'P'" for it in selects))


@pytest.mark.parametrize("options", ["", ", csv_separator = ';', csv_quote = '''', csv_escape = '/'"])
def test_csv_has_trinos_rules_for_quotes_and_escapes(lakehouse, tmp_path, options):
    generator = random.Random(0)
    lines = ["".join(generator.choices("""aé ,,;;""''\\/""", k=generator.randrange(14))) for _ in range(5000)]
    files = {"a": "\ufeff" + "\r\n".join(lines), "b.gz": gzip.compress(b'x,"two\nlines",z\r\xff,y\n\n'), "empty": ""}
    table = declare(lakehouse, tmp_path, "a varchar, b varchar, c varchar", f"format = 'CSV'{options}", files)
    assert not [
        it for columns in ["*", "b", "count(*)"] for it in differences(lakehouse, f"SELECT {columns} FROM {table}")
    ]


@pytest.mark.parametrize(("header", "footer"), [(1, 0), (2, 1), (0, 9)])
def test_header_and_footer_lines_are_skipped_in_each_file(lakehouse, tmp_path, header, footer):
    lines = "".join(f"{n}\n" for n in range(12))
    options = f"format = 'CSV', skip_header_line_count = {header}, skip_footer_line_count = {footer}"
    files = {"a.csv": lines, "b.txt": "one", "c.gz": gzip.compress(lines.encode())}
    lakehouse.agree(lakehouse.trino, f"TABLE {declare(lakehouse, tmp_path, 'n varchar', options, files)}")


@pytest.mark.parametrize("format", ["TEXTFILE", "OPENX_JSON"])
def test_a_value_that_does_not_parse_is_null(lakehouse, tmp_path, format):
    types = [it for it in TYPES if (format, it) != ("OPENX_JSON", "varbinary")]
    line = "\1".join if format == "TEXTFILE" else lambda row: json.dumps({f"C{n}": it for n, it in enumerate(row)})
    columns = ", ".join(f"c{n} {it}" for n, it in enumerate(["varchar", *types]))
    files = {"a": "\n".join(line([value] * (len(types) + 1)) for value in VALUES)}
    table = declare(lakehouse, tmp_path, columns, f"format = '{format}'", files)
    assert len(lakehouse.holdfast(f"SELECT c0 FROM {table}")) == len(VALUES)
    # Python has no year beyond 9999.
    values = [f"CAST(c{n} AS varchar)" if it[:4] in ("date", "time") else f"c{n}" for n, it in enumerate(types, 1)]
    assert not [it for value in values for it in differences(lakehouse, f"SELECT c0, {value} FROM {table}")]


def test_textfile_nests_by_separators(lakehouse, tmp_path):
    generator = random.Random(0)
    pieces = ["1", "2", "a", "|", "\2", "\2", "\3", "\4", "nil", "~|", "~~"]
    lines = ["".join(generator.choices(pieces, k=generator.randrange(16))) for _ in range(3000)]
    columns = "l array(integer), m map(integer, array(varchar)), r row(a integer, b varchar(1)), s varchar"
    options = "format = 'TEXTFILE', textfile_field_separator = '|', textfile_field_separator_escape = '~'"
    options += ", null_format = 'nil'"
    table = declare(lakehouse, tmp_path, columns, options, {"a": "\n".join(lines)})
    assert not differences(lakehouse, f"TABLE {table}") and lakehouse.holdfast(f"TABLE {table}")


@pytest.mark.parametrize("format", ["JSON", "OPENX_JSON"])
def test_json_is_coerced_or_refused_as_in_trino(lakehouse, tmp_path, format):
    lines = [
        '{"N": 1.9, "s": 1.50, "d": "1.005", "b": "TRUE", "other": {"x": [1]}} and more',
        '{"n": 200, "s": "\\u00e9\\n", "_col3": true, "l": [1, null], "r": {"X": 1e2}}',
        '{"m": {"a": 1, "A": 2, "a": 3}, "s": -1e-7, "d": "x", "b": 1}',
        '{"s": {"a" : ["</", 1.0E3, null], "b": null}, "l": 1, "r": [5]}',
        '{"l": "", "r": " ", "m": ""}',
        '{"n": "1"}',
        '{"n": 999}',
        '{"d": 1e9}',
        '{"n": [1]}',
        '{"n": 1',
        "[1, 2]",
        "null",
        " ",
    ]
    columns = (
        "n tinyint, s varchar, d decimal(5,2), b boolean, l array(bigint), m map(varchar, bigint), r row(x double)"
    )
    files = {f"line={n}/a.json": f"{line}\n" for n, line in enumerate(lines)}
    table = declare(
        lakehouse, tmp_path, f"{columns}, line integer", f"format = '{format}', partitioned_by = ARRAY['line']", files
    )
    lakehouse.trino(f"CALL metastore.system.sync_partition_metadata('db', '{table.split('.')[2]}', 'FULL')")
    assert not [
        it for n in range(len(lines)) for it in differences(lakehouse, f"SELECT * FROM {table} WHERE line = {n}")
    ]
    assert lakehouse.holdfast(f"SELECT n FROM {table} WHERE line = 0") == [[1]]


def test_each_partition_has_its_own_format(lakehouse, tmp_path):
    lakehouse.spark(
        "CREATE TABLE db.formats (id int, name string) PARTITIONED BY (n int) STORED AS TEXTFILE",
        "INSERT INTO db.formats PARTITION (n = 1) VALUES (1, 'text')",
        f"ALTER TABLE db.formats ADD PARTITION (n = 2) LOCATION 'file://{tmp_path}'",
        "ALTER TABLE db.formats PARTITION (n = 2) SET SERDEPROPERTIES ('field.delim' = ';')",
    )
    (tmp_path / "a").write_text("2;semicolon;more\n")
    lakehouse.agree(lakehouse.trino, "TABLE metastore.db.formats", "SELECT name FROM metastore.db.formats WHERE id = 2")
    lakehouse.spark("ALTER TABLE db.formats ADD COLUMNS (later string)")
    assert not differences(lakehouse, "TABLE metastore.db.formats")


@pytest.mark.parametrize(
    ("options", "text"),
    [
        ("format = 'CSV', csv_separator = ';', skip_header_line_count = 1", 'a;b\n007;"x;y"\n'),
        ("format = 'TEXTFILE', textfile_field_separator = '|', null_format = ''", "007|\n"),
        ("format = 'JSON'", '{"a": "007"}\n'),
        ("format = 'OPENX_JSON'", '{"B": 1}\n'),
    ],
)
def test_trino_reads_a_table_that_holdfast_declares(lakehouse, tmp_path, options, text):
    for partition in "day=2024-01-01", "day=2024-01-02", "day=__HIVE_DEFAULT_PARTITION__":
        (tmp_path / partition).mkdir()
        (tmp_path / partition / "a").write_text(text)
    table, columns = f"metastore.db.{(name := next(NAMES))}", "a varchar COMMENT 'first', b varchar, day date"
    options += f", partitioned_by = ARRAY['day'], external_location = 'file://{tmp_path}'"
    lakehouse.holdfast(f"CREATE TABLE {table} ({columns}) WITH ({options})")
    lakehouse.holdfast(sync := f"CALL metastore.system.sync_partition_metadata('db', '{name}', 'FULL')")
    assert len(lakehouse.trino(f"TABLE {table}")) == 3 and "'first'" in str(
        lakehouse.trino(f"SHOW CREATE TABLE {table}")
    )
    (tmp_path / "day=2024-01-02").rename(tmp_path / "day=2024-01-03")
    lakehouse.holdfast(sync)
    assert [str(day) for (day,) in lakehouse.trino(f'TABLE metastore.db."{name}$partitions"')][1:] == [
        "2024-01-01",
        "2024-01-03",
    ]
    lakehouse.agree(lakehouse.trino, f"TABLE {table}")
    lakehouse.holdfast(f"DROP TABLE {table}")
    assert [name] not in lakehouse.trino("SHOW TABLES FROM metastore.db") and len(list(tmp_path.glob("*/a"))) == 3
