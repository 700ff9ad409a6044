"""Scans of more files than a coordinator lists, whose manifests the workers read."""

import re
from collections import Counter

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Cluster, QueryFailed
from harness.cluster import DISTRIBUTE
from harness.tables.iceberg import NAMESPACE, append_files, folder_catalog
from harness.tables.small_files import SmallFiles

TABLE = SmallFiles(parts=20, files_in_part=12)
SETTINGS = DISTRIBUTE | {"split_bytes": "8MiB", "listed_files": 12}


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    """`holes` is `t` without the manifests of most partitions, so a query that succeeds has not read those."""
    (tables := tmp_path_factory.mktemp("large-scans") / "tables").mkdir()
    for name in ("t", "holes"):
        TABLE.write(tables / name)
    for part in set(range(TABLE.parts)) - {0, 3, 17}:
        for kind in ("data", "deletes"):
            (tables / f"holes/metadata/{kind}-{part}.avro").unlink()
    (tables / "parts").mkdir()
    kinds = ["rare" if part in (3, 17) else "usual" for part in range(TABLE.parts)]
    pq.write_table(pa.table({"part": range(TABLE.parts), "kind": kinds}), tables / "parts/0.parquet")
    return tables


@pytest.fixture(scope="module")
def client(tables):
    with Cluster(tables.parent / "cluster", tables, coordinator=SETTINGS) as cluster:
        yield cluster.start(workers=2).client()


@pytest.fixture(scope="module")
def oracle(tables):
    with duckdb.connect() as db:
        db.register("t", pa.table(list(zip(*TABLE.rows(), strict=True)), ["id", "part"]))
        db.register("parts", pq.read_table(tables / "parts"))
        yield lambda sql: Counter(db.sql(sql.replace("holes", "t")).fetchall())


def plan(client, sql: str) -> str:
    return "\n".join(line for (line,) in client.query(f"EXPLAIN {sql}").rows)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM t",
        "SELECT part, count(*), sum(id) FROM t WHERE id % 3 = 0 GROUP BY part",
        "SELECT kind, sum(id) FROM t JOIN parts USING (part) GROUP BY kind",
        "SELECT p.part, count(id) FROM parts p LEFT JOIN t ON t.part = p.part + 5 WHERE kind = 'rare' GROUP BY 1",
        "SELECT sum(id) FROM t WHERE part NOT IN (SELECT part FROM parts WHERE kind = 'rare')",
        "SELECT a.part, count(*) FROM t a JOIN t b ON a.id = b.id + 1 GROUP BY 1",
        "SELECT sum(id) FROM (SELECT id FROM t UNION ALL SELECT part FROM t UNION ALL SELECT part FROM parts)",
        "SELECT id FROM t WHERE id > (SELECT avg(id) + 60 FROM t)",
        "SELECT id FROM t ORDER BY id DESC LIMIT 30",
        "SELECT id, rank() OVER (PARTITION BY part ORDER BY id) FROM t",
        "SELECT * FROM t WHERE id % 70 = 69 LIMIT 1000",
        "SELECT count(*) FROM (SELECT id FROM t LIMIT 700)",
        "SELECT DISTINCT id FROM t WHERE id % 9 = 0 LIMIT 20",
        "SELECT count(*) FROM (SELECT DISTINCT id FROM t LIMIT 50)",
        "WITH RECURSIVE r(n) AS (SELECT max(part) FROM t UNION SELECT part FROM r JOIN t ON id = n) SELECT * FROM r",
    ],
)
def test_answers_are_right(client, oracle, sql):
    assert "ReadManifests" in plan(client, sql)
    assert Counter(client.query(sql).rows) == oracle(sql)


def test_the_coordinator_lists_the_files_if_a_filter_leaves_few(client):
    assert "files=12" in plan(client, "SELECT * FROM t WHERE part = 3")
    assert "files=12" in plan(client, "SELECT * FROM t WHERE part < 10 AND id = 22")
    assert "manifests=10, files<=120" in plan(client, "SELECT * FROM t WHERE part < 10 AND id < 22")
    assert "manifests=20, files<=240" in plan(client, "SELECT * FROM t WHERE id = 22")


@pytest.mark.parametrize(
    "select", ["SELECT id FROM holes", "SELECT DISTINCT id FROM holes", "SELECT id FROM holes JOIN parts USING (part)"]
)
def test_a_limit_stops_the_reading_of_manifests(client, oracle, select):
    rows = client.query(f"{select} LIMIT 5").rows
    assert len(rows) == 5 and Counter(rows) <= oracle(select)
    with pytest.raises(QueryFailed, match=r"metadata/data-\d+\.avro"):
        client.query(select)


@pytest.mark.parametrize("kind", ["rare", "seldom"])
def test_a_runtime_filter_rules_out_manifests(client, oracle, kind):
    sql = f"SELECT id FROM holes JOIN parts USING (part) WHERE kind = '{kind}'"
    assert Counter(client.query(sql).rows) == oracle(sql)


def test_a_scalar_subquery_rules_out_manifests(client, oracle):
    sql = "SELECT id FROM holes WHERE part = (SELECT max(part) - 2 FROM t)"
    assert Counter(client.query(sql).rows) == oracle(sql)


def test_a_runtime_filter_rules_out_files_by_their_bounds(client, oracle):
    sql = "SELECT t.part FROM t JOIN parts ON id = parts.part WHERE kind = 'rare'"
    assert Counter(client.query(sql).rows) == oracle(sql)
    # Two partitions are left, and each run has two files.
    assert re.search(r"\(read manifests\).*makes (\d+) rows", plan(client, f"ANALYZE {sql}"))[1] == "12"


def test_a_filter_on_the_path_rules_out_files(client):
    sql = "SELECT id FROM t WHERE \"$path\" = 'file:///warehouse/small_files/data/1/0.parquet'"
    assert sorted(client.query(sql).rows) == [(id,) for id in range(9, 14)]
    assert re.search(r"\(read manifests\).*makes 1 rows", plan(client, f"ANALYZE {sql}"))


def test_many_small_listed_files_are_spread_over_tasks_and_each_is_fetched_once(new_cluster, s3, proxy, tmp_path):
    table = SmallFiles(parts=2, files_in_part=40, files_with_own_deletes=40)
    table.write(tmp_path / "small/t")
    options = {"coordinator": {"single_task_bytes": "16KiB"}, "worker": {"cores": 4}}
    cluster = new_cluster(s3.upload(tmp_path / "small"), env=s3.env, worker_env=proxy.env, **options)
    client = cluster.start(workers=1).client()
    result = client.query("SELECT * FROM t")
    assert sorted(result.rows) == sorted(table.rows())
    assert client.status(result.id)["stats"]["tasks"] == 4
    # A slow request may be sent twice.
    assert proxy.count("GET") < 1.5 * len(list(tmp_path.glob("small/t/data/*/*")))


def test_more_files_are_listed_where_that_saves_a_shuffle(new_cluster, tmp_path):
    catalog, tables = folder_catalog(tmp_path)
    table = catalog.create_table(f"{NAMESPACE}.t", pa.schema({"id": pa.int64(), "mixed": pa.int64()}))
    files = [
        [{"id": id, "mixed": id % 20 * 30 + file} for id in range(20 * file, 20 * file + 20)] for file in range(30)
    ]
    append_files(table, [((), rows) for rows in files], "full")
    settings = {"listed_files": 2, "single_task_bytes": 0, "broadcast_bytes": 1000}
    client = new_cluster(tables, coordinator=settings).start(workers=1).client()
    for key, operator in {"id": "KeyRange", "mixed": "ReadManifests"}.items():
        assert operator in plan(client, f"SELECT a.id + b.mixed FROM t a JOIN t b ON a.{key} = b.{key}")
        assert operator in plan(client, f"SELECT {key}, sum(id + mixed) FROM t GROUP BY 1")
    assert "ReadManifests" in plan(client, "SELECT mixed FROM t JOIN (VALUES (1), (5)) v(id) USING (id)")
