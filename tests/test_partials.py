"""Partial results that are kept between queries: each part of their keys is needed, and they outlive their nodes."""

import itertools
from pathlib import Path

import duckdb
import pytest

from harness import Cluster, QueryFailed, paths
from harness.system.process import wait_until
from harness.tables.iceberg import NAMESPACE, append_files, data_files, delete_equal, delete_positions, folder_catalog

pytestmark = pytest.mark.xdist_group("partials")
EVENTS = "SELECT n AS id, n // 10000 AS day, n % 10 AS lane, n % 97 AS cents FROM range(200000) t(n)"
LANES = "SELECT n AS lane_id, n % 3 AS region FROM range(10) t(n)"
LIMITS = itertools.count(1000)


class Lake:
    """A cluster with tables that are named after one test."""

    def __init__(self, cluster: Cluster, catalog, folder: Path, name: str):
        self.client, self.catalog, self.folder, self.t = cluster.client(), catalog, folder, name.replace("-", "_")

    def write(self, suffix: str, select: str) -> None:
        (folder := self.folder / f"{self.t}{suffix}").mkdir(exist_ok=True)
        duckdb.execute(f"COPY ({select}) TO '{folder}/0.parquet' (ROW_GROUP_SIZE 40960, COMPRESSION uncompressed)")

    def iceberg(self):
        rows = duckdb.sql(EVENTS).to_arrow_table()
        table = self.catalog.create_table(f"{NAMESPACE}.{self.t}", rows.schema)
        table.append(rows)
        return table

    def run(self, sql: str, **options) -> tuple[list[tuple], dict]:
        """Each run has a LIMIT of its own, so that no whole result serves it."""
        result = self.client.query(f"{sql.format(t=self.t)} ORDER BY 1 LIMIT {next(LIMITS)}", **options)
        return result.rows, self.client.wait_ended(result.id)["stats"]

    def warm(self, sql: str) -> str:
        wait_until(lambda: self.run(sql)[1]["reused_bytes"], f"entries for {sql}")
        return sql

    def is_right(self, sql: str) -> bool:
        return self.run(sql)[0] == self.run(sql, reuse=False)[0]


# Each of these makes entries, changes one thing, and returns a query for which those entries would be wrong.
BY_LANE = "SELECT lane, sum(cents) FROM {t} GROUP BY 1"


def thresholds(lake: Lake) -> str:
    lake.write("", EVENTS)
    return lake.warm("SELECT sum(cents) FROM {t} WHERE cents > 5").replace("5", "6")


def filters(lake: Lake) -> str:
    lake.write("", EVENTS)
    return lake.warm("SELECT sum(cents) FROM {t} WHERE lane = 5").replace("5", "6")


def scan(lake: Lake) -> str:
    return filters(lake)


def inputs(lake: Lake) -> str:
    return filters(lake)


def operators(lake: Lake) -> str:
    lake.write("", EVENTS)
    return lake.warm("SELECT lane, sum(cents % 5) FROM {t} GROUP BY 1").replace("5", "6")


def extent(lake: Lake) -> str:
    lake.write("", EVENTS)
    return lake.warm("SELECT sum(id) FROM {t} WHERE id >= 163840").replace("163840", "81920")


def version(lake: Lake) -> str:
    lake.write("", EVENTS)
    lake.warm(BY_LANE)
    lake.write("", EVENTS.replace("n % 97", "n % 97 + 1"))
    return BY_LANE


def columns(lake: Lake) -> str:
    table = lake.iceberg()
    lake.warm(BY_LANE)
    kind = table.schema().find_type("cents")
    table.update_schema().delete_column("cents").commit()
    table.update_schema().add_column("cents", kind).commit()
    return BY_LANE


def other_tables(lake: Lake, sql: str = "SELECT region, sum(cents) FROM {t} JOIN {t}_l ON lane = lane_id GROUP BY 1"):
    lake.write("", EVENTS)
    lake.write("_l", LANES)
    lake.warm(sql)
    lake.write("_l", f"{LANES} WHERE n > 4")
    return sql


def subqueries(lake: Lake) -> str:
    return other_tables(lake, "SELECT sum(cents) FROM {t} WHERE lane > (SELECT avg(lane_id) FROM {t}_l)")


def runtime_filters(lake: Lake) -> str:
    lake.write("", EVENTS)
    lake.write("_l", LANES)
    sql = """SELECT total FROM {t}_l JOIN (SELECT lane, day, sum(cents) total FROM {t} GROUP BY 1, 2) ON lane = lane_id
        WHERE region = 1"""
    # A right build keeps nothing of this query. Entries are sent in order, so any would come before the next ones.
    lake.run(sql)
    lake.warm(BY_LANE)
    return sql.replace("region = 1", "region = 2")


def position_deletes(lake: Lake) -> str:
    table = lake.iceberg()
    lake.warm(BY_LANE)
    delete_positions(table, data_files(table)[0], [5])
    return BY_LANE


def equality_deletes(lake: Lake) -> str:
    table = lake.iceberg()
    delete_equal(table, {"id": [4]})
    lake.warm(BY_LANE)
    delete_equal(table, {"id": [5]})
    return BY_LANE


def deletion_vectors(lake: Lake) -> str:
    lake.write("", EVENTS)
    table = f"local.default.{lake.t}"
    lake.client.query(f"CREATE TABLE {table} WITH (format_version = 3) AS SELECT * FROM {lake.t}")
    sql = lake.warm(BY_LANE.format(t=table))
    lake.client.query(f"DELETE FROM {table} WHERE id % 1000 = 5")
    return sql


CHANGES = [thresholds, filters, operators, extent, version, columns, other_tables, subqueries, runtime_filters]
CHANGES += [position_deletes, equality_deletes, deletion_vectors, scan, inputs]
SPREAD = {"single_task_bytes": "64KiB"}


def start(cluster: Cluster, folder: Path, **settings) -> Cluster:
    cluster.settings["coordinator"] |= {"catalog": f"local=warehouse:{folder}/warehouse", **SPREAD, **settings}
    return cluster.start(1, 1)


@pytest.mark.parametrize("settings", [{}, {"listed_files": 0}], ids=["listed files", "manifests read by workers"])
def test_no_change_is_missed(new_cluster, tmp_path, settings):
    catalog, folder = folder_catalog(tmp_path)
    cluster = start(new_cluster(folder), tmp_path, **settings)
    for change in CHANGES:
        lake = Lake(cluster, catalog, folder, change.__name__)
        assert lake.is_right(change(lake)), change.__name__


@pytest.mark.parametrize("change", CHANGES, ids=lambda change: change.__name__)
def test_a_key_without_one_part_gives_a_wrong_answer(new_cluster, tmp_path, change):
    catalog, folder = folder_catalog(tmp_path)
    env = {"HOLDFAST_SABOTAGE_KEY": change.__name__.replace("_", "-")}
    lake = Lake(start(new_cluster(folder, binary=paths.SABOTAGE_BINARY, env=env), tmp_path), catalog, folder, "t")
    assert not lake.is_right(change(lake))


def test_entries_still_serve_once_a_scan_has_too_many_files_for_the_planner_to_read_their_footers(
    new_cluster, tmp_path
):
    catalog, folder = folder_catalog(tmp_path)
    lake = Lake(new_cluster(folder).start(1, 1), catalog, folder, "t")
    rows = duckdb.sql(f"SELECT *, sha256(id::varchar) AS filler FROM ({EVENTS})").to_arrow_table()
    (table := catalog.create_table(f"{NAMESPACE}.t", rows.schema)).append(rows)
    sql = lake.warm("SELECT lane, sum(cents) FROM t WHERE cents > 5 GROUP BY 1")
    append_files(table, [((), rows.slice(10, 1).to_pylist())] * 16, "full")
    assert lake.run(sql)[1]["reused_bytes"] and lake.is_right(sql)


def test_entries_count_against_a_scan_limit_as_their_scans_would(new_cluster, tables):
    lake = Lake(new_cluster(tables).start(1, 1), None, tables, "t")
    lake.write("", EVENTS)
    table_bytes = lake.run(BY_LANE, reuse=False)[1]["scanned_bytes"]
    lake.warm(BY_LANE)

    lake.run(BY_LANE, limits={"query_max_scan_physical_bytes": f"{table_bytes}B"})
    with pytest.raises(QueryFailed, match="EXCEEDED_SCAN_LIMIT"):
        lake.run(BY_LANE, limits={"query_max_scan_physical_bytes": f"{table_bytes - 1}B"})


def test_entries_outlive_every_worker_and_coordinator(new_cluster, tables):
    cluster = new_cluster(tables).start(1, 2)
    lake = Lake(cluster, None, tables, "t")
    lake.write("", EVENTS)
    tiles = [f"SELECT day, sum(cents) FROM t WHERE lane = {lane} GROUP BY 1" for lane in range(10)]

    def sizes() -> set[float]:
        """With two workers, each is a home of every key."""
        return {worker.metric("partials_bytes") for worker in cluster.workers}

    wait_until(lambda: not sum(lake.run(sql)[1]["scanned_bytes"] for sql in tiles), "entries for every tile")
    kept_bytes = max(sizes())
    for has_notice in (False, True):
        wait_until(lambda: min(sizes()) >= kept_bytes, "the second copies")
        leaving = cluster.workers if has_notice else cluster.workers[:1]
        for _ in leaving:
            cluster.add_worker()
        cluster.wait_ready()
        for worker in leaving:
            worker.notice(60) if has_notice else worker.kill()
        wait_until(lambda: len(cluster.workers) == 2, "the workers to leave")
    (first,) = cluster.coordinators
    cluster.add_coordinator()
    cluster.wait_ready()
    first.kill()
    wait_until(lambda: min(sizes()) >= kept_bytes, "every entry to be on the new workers, though no query has run")
    runs = [lake.run(sql) for sql in tiles]
    assert [rows for rows, _ in runs] == [lake.run(sql, reuse=False)[0] for sql in tiles]
    assert any(stats["reused_bytes"] for _, stats in runs)
