"""Spark and Hive store any bytes in a string. What is not UTF-8 reads as U+FFFD, and no short cut loses such a row."""

from collections.abc import Iterator

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Client, Cluster
from harness.known_issues import outcome

pytestmark = pytest.mark.xdist_group("invalid-text")

STORED = [b"Aachen", b"M\xfcnchen, a name too long to be inlined", None, "Köln".encode(), b"\xe6\x9d"]
SEEN = [it and it.decode(errors="replace") for it in STORED]
ENCODINGS = ["RLE_DICTIONARY", "PLAIN", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"]
ROWS, BAD_ROW = 300_000, 200_000


def text(values: list[bytes | None]) -> pa.Array:
    return pa.array(values, pa.binary()).view(pa.string())


@pytest.fixture(scope="module")
def client(tmp_path_factory) -> Iterator[Client]:
    tables = tmp_path_factory.mktemp("tables")

    def write(name: str, columns: dict, **options) -> None:
        (tables / name).mkdir()
        pq.write_table(pa.table(columns), tables / name / "0.parquet", store_schema=False, **options)

    towns, offsets = text(STORED), range(len(STORED) + 1)
    columns = {
        "id": range(len(STORED)),
        "town": towns,
        "l": pa.ListArray.from_arrays(offsets, pa.StructArray.from_arrays([towns], ["town"])),
        "m": pa.MapArray.from_arrays(offsets, text([b"\xff"] * len(STORED)), towns),
    }
    leaves = ["town", "l.list.element.town", "m.key_value.key", "m.key_value.value"]
    write("rle_dictionary", columns)
    for encoding in ENCODINGS[1:]:
        write(encoding.lower(), columns, use_dictionary=False, column_encoding=dict.fromkeys(leaves, encoding))

    late = {"id": range(ROWS), "town": text([b"\xfc" if id == BAD_ROW else b"town %d" % id for id in range(ROWS)])}
    write("whole", late, use_dictionary=False)
    write("paged", late, write_page_index=True, use_dictionary=False, row_group_size=70_000, data_page_size=10_000)
    # Each row group's bounds are valid, and its middle value lies outside them once it is replaced.
    groups = [b"Ma", b"M\x80", "Mü".encode(), "N😀".encode(), b"N\xfc", b"O"]
    write("bounded", {"town": text(groups)}, row_group_size=3, write_page_index=True)
    write("bloom", late, bloom_filter_options={"town": {"ndv": ROWS, "fpp": 0.05}}, compression="none")
    assert duckdb.sql(f"SELECT max(bloom_filter_length) FROM parquet_metadata('{tables}/bloom/*')").fetchall()[0][0]

    write("damaged", {"town": towns}, use_dictionary=False, compression="none")
    file = tables / "damaged/0.parquet"
    file.write_bytes(file.read_bytes().replace(b"\x05\0\0\0K", b"\x7f\0\0\0K"))
    with Cluster(tmp_path_factory.mktemp("cluster"), tables, worker={"round_trip_bytes": 0}) as cluster:
        yield cluster.start(1, 1).client()


@pytest.mark.parametrize("table", ENCODINGS)
def test_every_encoding_and_depth(client, table):
    rows = client.query(f"SELECT town, l[1].town, m['\ufffd'] FROM {table} ORDER BY id").rows
    assert rows == [(town,) * 3 for town in SEEN]
    for id in (0, 1, 3, 4):
        assert client.query(f"SELECT id FROM {table} WHERE town = '{SEEN[id]}'").rows == [(id,)]


def test_a_bad_value_after_many_good_ones(client):
    odd = "SELECT id, town FROM whole WHERE town <> 'town ' || CAST(id AS varchar)"
    assert client.query(odd).rows == [(BAD_ROW, "\ufffd")]
    assert client.query(f"SELECT town FROM paged WHERE id = {BAD_ROW}").rows == [("\ufffd",)]


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("town = 'M\ufffd'", ["M\ufffd"]),
        ("town IN ('M\ufffd', 'N\ufffd', 'x', 'y', 'z')", ["M\ufffd", "N\ufffd"]),
        ("town LIKE 'M\ufffd%'", ["M\ufffd"]),
        ("town > 'Mü' AND town < 'N'", ["M\ufffd"]),
        ("town > 'N' AND town < 'N😀'", ["N\ufffd"]),
        ("town IN (SELECT 'M' || chr(65533 + value) FROM range(1))", ["M\ufffd"]),
    ],
)
def test_bounds_of_the_stored_bytes_lose_no_row(client, condition, expected):
    assert client.query(f"SELECT town FROM bounded WHERE {condition} ORDER BY 1").rows == [(it,) for it in expected]


def test_a_bloom_filter_of_the_stored_bytes_loses_no_row(client):
    assert client.query("SELECT id FROM bloom WHERE town = '\ufffd'").rows == [(BAD_ROW,)]


def test_a_damaged_page_is_still_an_error(client):
    assert outcome(client, "TABLE damaged") == "CORRUPT_FILE"
