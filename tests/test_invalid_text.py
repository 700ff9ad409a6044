"""Spark and Hive store any bytes in a string. What is not UTF-8 is shown with U+FFFD, but is compared as stored."""

import hashlib
import re
from collections.abc import Iterator

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Client, Cluster, QueryFailed
from harness.known_issues import outcome

pytestmark = pytest.mark.xdist_group("invalid-text")

STORED = [b"Aachen", b"M\xfcnchen, a name too long to be inlined", None, "Köln".encode(), b"\xe6\x9d"]
SEEN = [it and it.decode(errors="replace") for it in STORED]
SORTED = [*(it.decode(errors="replace") for it in sorted(filter(None, STORED))), None]
CAFE = "caf\ufffd"
ENCODINGS = ["RLE_DICTIONARY", "PLAIN", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"]
REPLACED = "from_utf8(to_utf8(town))"
# In order. Each row group's bounds are valid, and its middle value lies outside them once it is replaced.
BOUNDED = [b"Ma", b"M\x80", "Mü".encode(), "N😀".encode(), b"N\xfc", b"O", "Pÿ".encode(), b"P\xc4A", "PĀ".encode()]
# Valid texts that resemble the engine's own forms of the second, which is invalid.
LOOKALIKES = ["\U0010fe80".encode(), b"caf\xe8", ("caf\u7fff\U0010ffffe8".ljust(24) + "\ufdd0").encode()]
ROWS, BAD_ROW = 300_000, 200_000


def text(values: list[bytes | None]) -> pa.Array:
    return pa.array(values, pa.binary()).view(pa.string())


@pytest.fixture(scope="module")
def client(tmp_path_factory) -> Iterator[Client]:
    tables = tmp_path_factory.mktemp("tables")

    def write(name: str, columns: dict, **options) -> None:
        (tables / name).mkdir()
        pq.write_table(pa.table(columns), tables / name / "0.parquet", store_schema=False, **options)

    write("lookalikes", {"id": range(len(LOOKALIKES)), "c": text(LOOKALIKES)})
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

    pair = text([b"caf\xe8", b"caf\xe9"])
    nested = {"l": pa.ListArray.from_arrays([0, 2, 2], pair), "r": pa.StructArray.from_arrays([pair], ["a"])}
    write("twins", nested | {"id": [0, 1], "town": pair})

    write("latin", {"id": range(4), "town": text([b"\xc6r\xf8", b"Skagen", b"K\xf8ge 5%", b"K\xf8ge\\"])})

    late = {"id": range(ROWS), "town": text([b"\xfc" if id == BAD_ROW else b"town %d" % id for id in range(ROWS)])}
    write("whole", late, use_dictionary=False)
    write("paged", late, write_page_index=True, use_dictionary=False, row_group_size=70_000, data_page_size=10_000)
    write("bounded", {"id": range(len(BOUNDED)), "town": text(BOUNDED)}, row_group_size=3, write_page_index=True)
    write("bloom", late, bloom_filter_options={"town": {"ndv": ROWS, "fpp": 0.05}}, compression="none")
    assert duckdb.sql(f"SELECT max(bloom_filter_length) FROM parquet_metadata('{tables}/bloom/*')").fetchall()[0][0]

    write("damaged", {"town": towns}, use_dictionary=False, compression="none")
    file = tables / "damaged/0.parquet"
    file.write_bytes(file.read_bytes().replace(b"\x05\0\0\0K", b"\x7f\0\0\0K"))
    with Cluster(tmp_path_factory.mktemp("cluster"), tables, worker={"round_trip_bytes": 0}) as cluster:
        yield cluster.start(1, 1).client()


@pytest.mark.parametrize("table", ENCODINGS)
def test_every_encoding_and_depth(client, table):
    rows = client.query(f"SELECT town, l[1].town, map_values(m)[1] FROM {table} ORDER BY id").rows
    assert rows == [(town,) * 3 for town in SEEN]
    for id, column in (0, "town"), (1, REPLACED), (3, "town"), (4, REPLACED):
        assert client.query(f"SELECT id FROM {table} WHERE {column} = '{SEEN[id]}'").rows == [(id,)]
    assert client.query(f"SELECT DISTINCT town FROM {table} ORDER BY 1").rows == [(it,) for it in SORTED]
    for key, count in ("lower(town)", 5), ("l[1].town", 5), ("map_keys(m)", 1):
        assert len(client.query(f"SELECT DISTINCT {key} FROM {table}").rows) == count
    assert client.query(f"SELECT count(DISTINCT town) FROM {table} WHERE id IN (0, 3)").rows == [(2,)]


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT count(DISTINCT town) FROM t", [(2,)]),
        ("SELECT count(DISTINCT town), count(DISTINCT id), approx_distinct(town) FROM t", [(2, 2, 2)]),
        ("SELECT town, count(*) FROM t GROUP BY 1", [(CAFE, 1)] * 2),
        ("SELECT town, min(id) FROM t WHERE town LIKE 'caf_' GROUP BY 1 ORDER BY 1 DESC LIMIT 1", [(CAFE, 1)]),
        ("SELECT coalesce(town, '?'), max(town) FROM t GROUP BY 1 HAVING max(town) > 'c'", [(CAFE, CAFE)] * 2),
        ("SELECT town FROM t GROUP BY ROLLUP (town) ORDER BY 1", [(CAFE,), (CAFE,), (None,)]),
        ("SELECT DISTINCT r.a FROM t", [(CAFE,)] * 2),
        ("SELECT town, b.id FROM t a JOIN t b USING (town) WHERE a.id = 1", [(CAFE, 1)]),
        ("SELECT a.id, b.id FROM t a LEFT JOIN t b ON a.town <> b.town ORDER BY 1", [(0, 1), (1, 0)]),
        ("SELECT id FROM t WHERE town NOT IN (SELECT town FROM t WHERE id = 0)", [(1,)]),
        ("SELECT id FROM t WHERE town = (SELECT max(town) FROM t)", [(1,)]),
        ("SELECT id FROM t WHERE town IN (SELECT 'caf' || chr(65533 + value) FROM range(1))", []),
        ("SELECT 'a' UNION SELECT town FROM t ORDER BY 1", [("a",), (CAFE,), (CAFE,)]),
        ("SELECT town FROM t WHERE id = 0 EXCEPT SELECT town FROM t WHERE id = 1", [(CAFE,)]),
        ("SELECT town, count(*) OVER (PARTITION BY town) FROM t", [(CAFE, 1)] * 2),
        ("SELECT id, rank() OVER (ORDER BY town) FROM t ORDER BY 1", [(0, 1), (1, 2)]),
        ("SELECT town, length(town), town LIKE 'caf_' FROM t GROUP BY 1", [(CAFE, 4, True)] * 2),
        ("SELECT town, sum(length(town)) FROM t GROUP BY 1 HAVING max(strpos(town, 'e')) = 0", [(CAFE, 4)] * 2),
        ("SELECT length(town), count(DISTINCT town) FROM t GROUP BY 1", [(4, 2)]),
        ("SELECT sum(length(town)) OVER (PARTITION BY town) FROM t", [(4,)] * 2),
        ("SELECT a.id FROM t a JOIN t b ON a.town = b.town AND length(a.town) = b.id + 4", [(0,)]),
        ("SELECT (SELECT count(*) FROM range(99) WHERE value < length(town)) FROM t", [(4,)] * 2),
        ("SELECT id FROM t a WHERE 0 NOT IN (SELECT id FROM t WHERE id = a.id AND 4 / length(town) = 1)", [(1,)]),
        ("WITH m AS MATERIALIZED (SELECT id, town FROM t) SELECT town FROM m a JOIN m b USING (town)", [(CAFE,)] * 2),
    ],
)
def test_whole_texts_are_kept_apart_by_their_bytes(client, sql, expected):
    assert client.query(re.sub(r"\bt\b", "twins", sql)).rows == expected


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT upper(town), count(*) FROM t GROUP BY 1", [("CAF\ufffd", 1)] * 2),
        ("SELECT substr(town, 1, 1), count(*) FROM t GROUP BY 1", [("c", 2)]),
        ("SELECT town, upper(town) FROM t GROUP BY 1", [(CAFE, "CAF\ufffd")] * 2),
        ("SELECT array_agg(DISTINCT town) FROM t", [([CAFE] * 2,)]),
        ("SELECT ARRAY[k] FROM (SELECT coalesce(town, '?') k FROM t GROUP BY 1)", [([CAFE],)] * 2),
        ("SELECT DISTINCT json_extract_scalar('{\"a\": \"' || town || '\"}', '$.a') FROM t", [(CAFE,)] * 2),
        ("SELECT DISTINCT CAST(CAST(town AS json) AS varchar) FROM t", [(CAFE,)] * 2),
        ("SELECT count(*) FROM t a JOIN t b ON a.town = lower(b.town)", [(2,)]),
        ("SELECT DISTINCT x FROM t, UNNEST(l) u(x)", [(CAFE,)] * 2),
        ("SELECT count(*) FROM t WHERE try(town = r.a)", [(2,)]),
        ("SELECT town = 'caf\ufffd', CASE town WHEN 'caf\ufffd' THEN 1 END FROM t", [(False, None)] * 2),
        ("SELECT cardinality(histogram(town)), cardinality(map_agg(town, id)) FROM t", [(2, 2)]),
        ("SELECT array_distinct(array_agg(town)) FROM t", [([CAFE] * 2,)]),
        ("SELECT cardinality(array_distinct(l)), contains(l, town) FROM t WHERE id = 0", [(2, True)]),
        ("SELECT strpos(a.town, b.town) FROM t a, t b WHERE a.id = 0 ORDER BY b.id", [(1,), (0,)]),
    ],
)
def test_texts_that_differ_in_invalid_bytes_are_never_taken_for_one(client, sql, expected):
    assert client.query(re.sub(r"\bt\b", "twins", sql)).rows == expected


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ("to_utf8(town)", b"caf\xe8"),
        ("CAST(town AS varbinary)", b"caf\xe8"),
        ("CAST(l AS array(varbinary))", [b"caf\xe8", b"caf\xe9"]),
        ("md5(town)", hashlib.md5(b"caf\xe8").hexdigest()),
        ("digest(town, 'sha256')", hashlib.sha256(b"caf\xe8").digest()),
        ("url_encode(town)", "caf%E8"),
        ("encode(town, 'hex')", "636166e8"),
        ("octet_length(town)", 4),
        ("to_utf8(reverse(upper(town)) || town)", b"\xe8FACcaf\xe8"),
        ("to_utf8(CAST(town AS char(5)))", b"caf\xe8 "),
        ("to_utf8(format('%s!', town))", b"caf\xe8!"),
        ("to_utf8(regexp_replace(town, 'c(.*)', '$1'))", b"af\xe8"),
        ("to_utf8(split(town, 'a')[2])", b"f\xe8"),
        ("to_utf8(array_join(transform(l, x -> upper(x)), ','))", b"CAF\xe8,CAF\xe9"),
        ("to_utf8(listagg(town, ',') WITHIN GROUP (ORDER BY id))", b"caf\xe8"),
        ("to_utf8(array_max(l))", b"caf\xe9"),
        ("to_utf8(town || chr(1113832))", b"caf\xe8" + chr(1113832).encode()),
    ],
)
def test_functions_carry_the_stored_bytes(client, value, expected):
    assert client.query(f"SELECT {value} FROM twins WHERE id = 0").rows == [(expected,)]


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT count(town), max(town) FROM twins WHERE town LIKE 'caf_'", [(2, "caf\ufffd")]),
        (f"SELECT count(*) FROM twins WHERE town <> {REPLACED} AND town NOT IN ('a', 'é')", [(2,)]),
        ("SELECT length(town), count(*) FROM twins WHERE regexp_like(town, '^c') GROUP BY 1", [(4, 2)]),
        ("SELECT a.town || b.town FROM twins a JOIN twins b USING (id)", [("caf\ufffd" * 2,)] * 2),
        ("SELECT coalesce(town, r.a), IF(id = 0, town, r.a) FROM twins", [("caf\ufffd",) * 2] * 2),
        ("SELECT lag(town) OVER (ORDER BY id) FROM twins ORDER BY id", [(None,), ("caf\ufffd",)]),
        (
            "SELECT array_agg(town), listagg(town) WITHIN GROUP (ORDER BY id) > '' FROM twins",
            [(["caf\ufffd"] * 2, True)],
        ),
        (f"SELECT count(DISTINCT town) FROM plain WHERE town = {REPLACED}", [(2,)]),
        ("SELECT DISTINCT town FROM rle_dictionary WHERE town LIKE '%n' AND town <> 'Köln'", [("Aachen",)]),
        (f"SELECT {REPLACED}, count(*) FROM twins GROUP BY 1", [("caf\ufffd", 2)]),
    ],
)
def test_they_are_shown_searched_and_measured(client, sql, expected):
    assert client.query(sql).rows == expected
    assert len(client.query("TABLE twins").rows) == 2


@pytest.mark.parametrize("table", ["whole", "paged", "bloom"])
def test_a_joins_runtime_filter_finds_a_bad_value(client, table):
    sql = f"SELECT b.id, town FROM whole a JOIN {table} b USING (town) WHERE a.id IN (7, {BAD_ROW}) ORDER BY 1"
    assert client.query(sql).rows == [(7, "town 7"), (BAD_ROW, "\ufffd")]


def test_bounds_lose_no_bad_value_of_a_join(client):
    sql = "SELECT town FROM bounded WHERE town IN (SELECT town FROM bounded ORDER BY 1 OFFSET 1 LIMIT 4) ORDER BY 1"
    assert client.query(sql).rows == [("M\ufffd",), ("Mü",), ("N😀",), ("N\ufffd",)]
    assert client.query("SELECT count(*) FROM bounded a JOIN bounded b USING (town)").rows == [(9,)]


def test_a_bad_value_after_many_good_ones(client):
    odd = f"SELECT id, town FROM whole WHERE {REPLACED} <> 'town ' || CAST(id AS varchar)"
    assert client.query(odd).rows == [(BAD_ROW, "\ufffd")]
    assert client.query(f"SELECT town FROM paged WHERE id = {BAD_ROW}").rows == [("\ufffd",)]


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("town < 'Mü'", [0, 1]),
        ("town > 'Mü' AND town < 'N'", []),
        ("town > 'N😀' AND town < 'O'", [4]),
        ("town BETWEEN 'Pÿ' AND 'PĀ'", [6, 7, 8]),
        ("least(town, 'Mü') <> 'Mü'", [0, 1]),
        ("ARRAY[town] < ARRAY['Mü']", [0, 1]),
        ("town LIKE 'M\ufffd%'", []),
        ("town LIKE 'M_'", [0, 1, 2]),
        ("town LIKE '%A'", [7]),
        ("town LIKE 'Pÿ%'", [6]),
        ("town ILIKE 'pŸ%'", [6]),
        ("starts_with(town, 'Pÿ')", [6]),
        ("NOT starts_with(town, 'Pÿ') AND id > 5", [7, 8]),
    ],
)
def test_conditions_go_by_the_stored_bytes(client, condition, expected):
    assert client.query(f"SELECT id FROM bounded WHERE {condition} ORDER BY 1").rows == [(it,) for it in expected]


@pytest.mark.parametrize(
    ("condition", "expected"), [("ILIKE 's%'", 1), ("LIKE '%!%' ESCAPE '!'", 2), ("LIKE 'K%\\'", 3)]
)
def test_a_pattern_never_sees_the_escaped_form(client, condition, expected):
    assert client.query(f"SELECT id FROM latin WHERE town {condition}").rows == [(expected,)]


def test_a_message_shows_a_text_as_a_result_does(client):
    with pytest.raises(QueryFailed, match=f"no key '{CAFE}';"):
        client.query("SELECT MAP(ARRAY['tea'], ARRAY[1])[town] FROM twins")


def test_texts_are_ordered_by_the_stored_bytes(client):
    assert client.query("SELECT id FROM bounded ORDER BY town").rows == [(id,) for id in range(len(BOUNDED))]
    sql = "SELECT to_utf8(min(town)), to_utf8(max(town)) FROM bounded WHERE id BETWEEN 1 AND 4"
    assert client.query(sql).rows == [(BOUNDED[1], BOUNDED[4])]


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ("bounded WHERE {} = 'M\ufffd'", ["M\ufffd"]),
        ("bounded WHERE {} IN ('M\ufffd', 'N\ufffd', 'x', 'y', 'z')", ["M\ufffd", "N\ufffd"]),
        ("bounded WHERE {} IN (SELECT 'M' || chr(65533 + value) FROM range(1))", ["M\ufffd"]),
        ("bloom WHERE {} = '\ufffd'", ["\ufffd"]),
    ],
)
def test_a_text_equals_its_replacement_only_on_request(client, rows, expected):
    assert client.query(f"SELECT town FROM {rows.format(REPLACED)} ORDER BY 1").rows == [(it,) for it in expected]
    assert client.query(f"SELECT town FROM {rows.format('town')}").rows == []


def test_a_damaged_page_is_still_an_error(client):
    assert outcome(client, "TABLE damaged") == "CORRUPT_FILE"


def test_valid_text_is_never_taken_for_invalid_bytes(client):
    sql = "SELECT c, length(c), length(array_join(ARRAY[c, c], '')), to_utf8(c) FROM lookalikes ORDER BY id"
    shown = [it.decode(errors="replace") for it in LOOKALIKES]
    assert outcome(client, sql) == [(it, len(it), 2 * len(it), raw) for it, raw in zip(shown, LOOKALIKES, strict=True)]
    assert outcome(client, f"SELECT id FROM lookalikes WHERE c = '{shown[2]}'") == [(2,)]


def test_hashes_of_text_are_those_of_its_stored_bytes(client):
    hashes = outcome(client, "SELECT sha256(c), sha512(c) FROM lookalikes ORDER BY id")
    assert hashes == [(hashlib.sha256(it).digest(), hashlib.sha512(it).digest()) for it in LOOKALIKES]
    assert outcome(client, "SELECT checksum(c) = checksum(to_utf8(c)) FROM lookalikes") == [(True,)]
