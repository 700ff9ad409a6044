"""Folders and files that would give a part of their rows, or the wrong ones, if they were taken as they look."""

import gzip
import io
import os
import shutil
import uuid
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pytest
from pyarrow import orc
from pyiceberg.catalog.sql import SqlCatalog

from harness import Cluster, QueryFailed
from harness.known_issues import outcome
from harness.tables import footers
from tests.catalogs.test_false_answers import once
from tests.test_messy_files import put, write

pytestmark = pytest.mark.xdist_group("misleading-folders")

OLD, NEW = uuid.uuid4(), uuid.uuid4()


@pytest.fixture(scope="module")
def tables(tmp_path_factory) -> Path:
    return tmp_path_factory.mktemp("tables")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tables) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("cluster")
    with Cluster(folder, tables, coordinator={"catalog": f"w=warehouse:{folder}/w"}) as cluster:
        yield cluster.start(1, 1)


@pytest.fixture
def table(tables) -> Path:
    return tables / f"t{uuid.uuid4().hex}"


def total(cluster: Cluster, table: Path) -> int | str:
    answer = once(cluster, f"SELECT sum(n) FROM {table.name}")
    return answer if isinstance(answer, str) else answer[0][0]


def as_orc() -> bytes:
    orc.write_table(pa.table({"n": [1]}), file := io.BytesIO())
    return file.getvalue()


@pytest.mark.parametrize(
    ("name", "contents", "words"),
    [
        ("day=2/a.json", b'{"n": 2}', "day=2/ holds no Parquet files"),
        ("2024/01/02/a.txt", b"2", "02/ holds no Parquet files"),
        ("day=1/a.csv.gz", gzip.compress(b"n\n2\n"), "but CSV"),
        ("day=1/a.json.gz", gzip.compress(b'{"n": 2}'), "but JSON"),
        ("day=1/000000_0", as_orc(), "but ORC"),
        ("day=1/000000_0.gz", gzip.compress(b"2\x013\n"), "but a gzip file"),
        ("day=1/000001_0", b"2\x013\n", "but text"),
    ],
    ids=lambda it: it if isinstance(it, str) else "",
)
def test_another_format_is_refused_by_name(cluster, table, name, contents, words):
    write(table / "day=1/a.parquet", {"n": [1]})
    put(table / name, contents)
    with pytest.raises(QueryFailed, match=words) as refusal:
        cluster.client().query(f"TABLE {table.name}")
    assert refusal.value.code == "NOT_SUPPORTED" and name in str(refusal.value)


def test_notes_and_unfinished_files_are_still_passed_over(cluster, table):
    write(table / "year=1/day=1/a.parquet", {"n": [1]})
    for name in "year=1/day=1/a.json", "year=1/schema.json", "docs/a.txt", "year=2/README.md", "year=3/a.parquet.tmp":
        put(table / name, b"{}")
    assert total(cluster, table) == 1
    put(table / "year=1/day=1/000000_0", b"PAR1 and no more")
    assert total(cluster, table) == "CORRUPT_FILE"


@pytest.mark.parametrize("partition", ["day=2", "day=2/hour=1", "day=2/more/hour=1", "2024/01"])
@pytest.mark.parametrize("tree", ["data", "eu"])
def test_notes_are_no_partition_only_below_metadata(cluster, table, tree, partition):
    write(table / "data/day=1/a.parquet", {"n": [1]})
    for folder in "metadata", "data/metadata":
        put(table / folder / partition / "Manifest.json", b"{}")
    assert total(cluster, table) == 1
    put(table / tree / partition / "a.json", b"{}")
    assert total(cluster, table) == "NOT_SUPPORTED"


def part(job: uuid.UUID, n: int, folder: Path) -> Path:
    return write(folder / f"part-{n:05}-{job}-c000.snappy.parquet", {"n": [n]})


@pytest.mark.parametrize("staging", ["_temporary/0/task_1", f".spark-staging-{NEW}"], ids=["static", "dynamic"])
def test_a_job_that_is_publishing_its_files_gives_no_part_of_them(cluster, table, staging):
    part(OLD, 1, table / "day=1")
    first, second = (part(NEW, n, table / staging / f"day={n}") for n in (2, 4))
    assert total(cluster, table) == 1
    first.parent.rename(table / "day=2")
    assert total(cluster, table) == "SNAPSHOT_GONE"
    # In a bucket a file is copied before it is deleted.
    shutil.copytree(second.parent, table / "day=4")
    assert total(cluster, table) == 7


@pytest.mark.parametrize("within", ["", "day=2"], ids=["table", "partition"])
def test_an_overwrite_gives_no_part_of_its_files(cluster, table, within):
    """This job publishes the files of each task as that ends."""
    others = 8 * bool(within and part(OLD, 8, table / "day=1"))
    old = part(OLD, 1, output := table / within)
    assert total(cluster, table) == others + 1
    old.unlink()
    (attempts := output / "_temporary/0/_temporary").mkdir(parents=True)
    assert total(cluster, table) == "SNAPSHOT_GONE"
    part(NEW, 2, output)
    last = part(NEW, 4, attempts / "attempt_1")
    assert total(cluster, table) == "SNAPSHOT_GONE"
    last.rename(output / last.name)
    assert total(cluster, table) == others + 6


def test_an_append_and_the_leftovers_of_a_failed_job_fail_no_query(cluster, table):
    part(OLD, 1, table / "day=1")
    part(uuid.uuid4(), 64, table / "_temporary/0/task_1/day=1")
    assert total(cluster, table) == 1
    part(NEW, 4, table / "day=2/_temporary/0/_temporary/attempt_1")
    assert total(cluster, table) == 1
    part(NEW, 2, table / "day=2")
    assert [total(cluster, table) for _ in range(2)] == [3, 3]


def test_an_attempt_that_outlives_its_job_fails_no_query(cluster, table):
    published = part(NEW, 1, table / "day=1")
    put(success := table / "_SUCCESS", b"")
    part(NEW, 2, table / "_temporary/0/_temporary/attempt_1/day=1")
    assert total(cluster, table) == 1
    # That of an earlier job says nothing of this one.
    os.utime(success, (published.stat().st_mtime - 60,) * 2)
    assert total(cluster, table) == "SNAPSHOT_GONE"


def test_a_view_that_has_a_partition_as_a_number_outlasts_a_leading_zero(cluster, table):
    client = cluster.client()
    write(table / "zip=123/a.parquet", {"n": [1]})
    views = {"shown": "zip, n FROM {}", "summed": "sum(zip) AS s FROM {}", "compared": "n FROM {} WHERE zip = 7"}
    for name, query in views.items():
        client.query(f"CREATE VIEW w.default.{name} AS SELECT {query.format(f'holdfast.default.{table.name}')}")
    write(table / "zip=007/a.parquet", {"n": [2]})
    client.query(f"CREATE VIEW w.default.text AS SELECT zip FROM holdfast.default.{table.name}")

    answers = [outcome(client, f"SELECT * FROM w.default.{name} ORDER BY 1") for name in [*views, "text"]]
    assert answers == [[(7, 2), (123, 1)], [(130,)], [(2,)], [("007",), ("123",)]]
    both = f"SELECT t.zip, v.zip FROM w.default.shown v JOIN {table.name} t USING (n) WHERE n = 2"
    assert outcome(client, both) == [("007", 7)]


def test_wrong_statistics_can_be_ignored(cluster, table):
    client, file = cluster.client(), footers.File({"n": [1, 2, 9]})
    _, statistics = file.chunk()[12]
    # Parquet's `max` and `max_value`.
    statistics[1][1] = statistics[5][1] = (8).to_bytes(8, "little")
    put(table / "day=1/a.parquet", file)
    ignoring = {"limits": {"holdfast.parquet_ignore_statistics": "true"}}
    assert total(cluster, table) == "CORRUPT_FILE"
    for query, answer in ("max(n) FROM {}", 9), ("sum(n) FROM {}", 12), ("count(*) FROM {} WHERE n = 9 AND day = 1", 1):
        sql = f"SELECT {query.format(table.name)}"
        # That leaves a plan and a result behind, which must not be reused.
        outcome(client, sql)
        assert outcome(client, sql, **ignoring) == [(answer,)]
    client.query(f"CREATE TABLE w.default.mended AS TABLE {table.name}", **ignoring)
    assert outcome(client, "SELECT n FROM w.default.mended WHERE n = 9") == [(9,)]


def test_a_commit_that_a_catalog_has_not_made_is_not_read_by_location(new_cluster, iceberg_rest, tmp_path):
    (lake := iceberg_rest.pyiceberg()).create_namespace("sales")
    table = lake.create_table("sales.t", pa.schema({"n": pa.int64()}), f"file://{tmp_path}/sales/t")
    table.append(pa.table({"n": [1]}))
    settings = {"catalog": f"lake={iceberg_rest.url}"}
    cluster = new_cluster(tmp_path / "sales", coordinator=settings).start(1, 1)
    assert once(cluster, "SELECT sum(n) FROM t") == [(1,)]

    # A commit to another catalog leaves the same files behind as one that failed.
    (other := SqlCatalog("other", uri=f"sqlite:///{tmp_path}/other.db")).create_namespace("sales")
    (uncommitted := other.register_table("sales.t", table.metadata_location)).append(pa.table({"n": [2]}))
    assert once(cluster, "SELECT sum(n) FROM t") == "SNAPSHOT_GONE"
    assert once(cluster, "SELECT sum(n) FROM lake.sales.t") == [(1,)]

    Path(uncommitted.metadata_location.removeprefix("file://")).unlink()
    table.append(pa.table({"n": [4]}))
    assert once(cluster, "SELECT sum(n) FROM t") == [(5,)]
