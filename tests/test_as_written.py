"""A folder's files are read as their writers meant, or refused by name, and what is said about them is up to date."""

import io

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Cluster, wait_until
from harness.known_issues import outcome
from harness.services.s3 import BUCKET
from harness.tables.footers import BINARY, I64, STRUCT, File

pytestmark = pytest.mark.xdist_group("as-written")
# Of a data page's header: its values are PLAIN, and both kinds of level RLE.
ENCODINGS = b"\x15\x00\x15\x06\x15\x06"


@pytest.fixture(scope="module")
def lake(tmp_path_factory):
    tables = tmp_path_factory.mktemp("tables")
    with Cluster(tmp_path_factory.mktemp("cluster"), tables) as cluster:
        yield tables, cluster.start(1, 1).client()


@pytest.fixture
def read(lake, tmp_path):
    """Makes a table `t` of these files, and gives the outcome of a query."""
    tables, client = lake

    def read(files: dict[str, bytes], sql: str):
        for name, contents in files.items():
            (file := tables / tmp_path.name / name).parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(contents)
        return outcome(client, f"WITH t AS (TABLE {tmp_path.name}) {sql}")

    return read


def parquet(rows: pa.Table) -> bytes:
    pq.write_table(rows, file := io.BytesIO(), use_dictionary=False, compression="none", data_page_version="1.0")
    return file.getvalue()


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        ("day=1/0 day=2/0 _day=2/0 _tmp_day=2/0 day=2/_day=2", [(2,)]),
        ("m=1/day=1/0 m=2/_tmp_day=1/0", [(1,)]),
        ("_year=1/0 _year=2/0", [(2,)]),
        ("_year=1/m=1/0 _year=2/m=1/0 _temporary/m=1/0", [(2,)]),
        ("m=1/_day=1/0 m=2/_day=1/0", [(2,)]),
        ("_year=1/0 _tmp_year=1/0", "NOT_SUPPORTED"),
        ("_year=1/0 0", "NOT_SUPPORTED"),
    ],
)
def test_a_partition_that_is_set_aside_is_not_read(names, expected, read):
    files = {f"{name}.parquet": parquet(pa.table({"v": [1]})) for name in names.split()}
    assert read(files, "SELECT sum(v) FROM t") == expected


@pytest.mark.parametrize(
    ("values", "nullable", "levels", "expected"),
    [
        ([1, None], True, b"\x08\x15\x06", "NOT_SUPPORTED"),
        ([[1], []], True, b"\x06\x15\x08", "NOT_SUPPORTED"),
        ([1, None], True, b"\x06\x15\x08", [(1,), (None,)]),
        ([1, 2], False, b"\x08\x15\x08", [(1,), (2,)]),
    ],
)
def test_levels_in_the_encoding_bit_packed_are_refused_if_the_column_has_any(values, nullable, levels, expected, read):
    file = parquet(pa.table({"v": values}, pa.schema([pa.field("v", pa.array(values).type, nullable)])))
    assert file.count(ENCODINGS) == 1
    assert read({"0.parquet": file.replace(ENCODINGS, ENCODINGS[:3] + levels)}, "TABLE t") == expected


def test_an_old_pyarrows_statistics_of_text_are_not_used_without_its_arrow_schema(read):
    file = File({"v": ["m", "a", None]})
    file.row_groups[0][1][1][1][0][3][1][12] = [STRUCT, {3: [I64, 0], 5: [BINARY, b"m"], 6: [BINARY, b"m"]}]
    file.footer[6][1] = b"parquet-cpp-arrow version 10.0.1"
    file.footer.pop(5, None)
    assert read({"0.parquet": bytes(file)}, "SELECT count(*) FROM t WHERE v IS NULL OR v = 'a'") == [(2,)]


def test_a_file_that_is_written_again_with_the_same_bytes_has_its_new_time(new_cluster, s3):
    url, file = s3.new_url(), parquet(pa.table({"v": [1]}))
    place = {"Bucket": BUCKET, "Key": f"{url.removeprefix(f's3://{BUCKET}/')}/t/0.parquet"}

    def export() -> int:
        s3.client.put_object(**place, Body=file)
        return int(s3.client.head_object(**place)["LastModified"].timestamp())

    client = new_cluster(url, env=s3.env).start(1, 1).client()
    sql = 'SELECT CAST(floor(to_unixtime("$file_modified_time")) AS bigint) FROM t'
    first = export()
    assert client.query(sql).rows == [(first,)]
    second = wait_until(lambda: (time := export()) > first and time, "the next second", interval=0.3)
    assert client.query(sql).rows == [(second,)]


def test_an_index_that_pandas_stored_as_a_range_is_not_null(read):
    indexes = {"0.parquet": pd.Index([1, 2, 9], name="id"), "1.parquet": pd.RangeIndex(10, 13, name="id")}
    files = {name: pd.DataFrame({"v": 1}, index).to_parquet() for name, index in indexes.items()}
    assert read(files, "SELECT sum(v) FROM t") == [(6,)]
    for sql in ("SELECT id FROM t", "SELECT count(id) FROM t", "SELECT v FROM t WHERE id = 11"):
        assert read({}, sql) == "NOT_SUPPORTED"


def test_an_infinite_key_of_a_map_is_spelled_in_json_as_a_value_is(lake):
    _, client = lake
    id = client.query("SELECT MAP(ARRAY[infinity(), -infinity()], ARRAY[1, 2])").id
    assert client.json_page(id, 0)["rows"] == [[{"Infinity": 1, "-Infinity": 2}]]
