"""Folders and Iceberg tables with random histories give the answers that DuckDB gives over the rows written to them.

The oracle never sees a file, so it shares no mistake about statistics, partitions or deletes. RANDOM_TABLES=100 makes
more tables and longer lifetimes, and RANDOM_ROUND=1, 2, ... makes others.
A table's name ends in its seed.
"""

import contextlib
import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Oracle, QueryFailed
from harness.answers.compare import WrongAnswer
from harness.cluster import DISTRIBUTE
from harness.services.iceberg_rest import IcebergRest
from harness.tables import lifetimes
from harness.tables.iceberg import NAMESPACE, folder_catalog
from harness.tables.random_tables import COLUMNS, IcebergHistory, pruning_query, write_folder
from harness.trino.answers import Endpoint
from harness.workloads.writes import Place

COUNT = int(os.environ.get("RANDOM_TABLES", "8"))
ROUND = int(os.environ.get("RANDOM_ROUND", "0"))
QUERIES_PER_TABLE = 40
CHANGES = 4 * COUNT
# An empty folder is a table without columns.
GONE = ("TABLE_NOT_FOUND", "COLUMN_NOT_FOUND")
SIZES = {"one-task": {"single_task_bytes": "1GiB"}, "distributed": DISTRIBUTE | {"split_bytes": "4KiB"}}
SIZES["skipping"] = SIZES["distributed"]
# With nothing cached and requests for free, scans use every index and read in two phases wherever they can.
WORKERS = {"skipping": {"round_trip_bytes": 0, "cache_memory": "1KiB"}}


@pytest.fixture(scope="module")
def lake(tmp_path_factory) -> tuple[Path, list[str], Oracle]:
    catalog, folder = folder_catalog(tmp_path_factory.mktemp("random"))
    rows, oracle = {}, Oracle()
    for seed in range(ROUND * COUNT, (ROUND + 1) * COUNT):
        rows[f"folder{seed}"] = write_folder(folder / f"folder{seed}", seed)
        rows[f"iceberg{seed}"] = IcebergHistory(catalog, f"iceberg{seed}", seed).write()
    for name, table in rows.items():
        oracle.db.from_arrow(table).create(name)
    return folder, list(rows), oracle


@pytest.mark.parametrize("sizes", SIZES)
def test_random_tables(sizes, lake, new_cluster):
    folder, names, oracle = lake
    client = new_cluster(folder, coordinator=SIZES[sizes], worker=WORKERS.get(sizes)).start(workers=2).client()
    rng = random.Random(f"{sizes} {ROUND}")
    queries = [f"SELECT {COLUMNS} FROM {name}" for name in names]
    queries += [pruning_query(rng, name, rng.choice(names)) for name in names * QUERIES_PER_TABLE]

    def verdict(sql: str) -> str:
        try:
            result = client.query(sql)
            oracle.check(sql, result)
        except (QueryFailed, WrongAnswer) as error:
            return f"{sql}\n{error}"
        return "rows" if len(result.table) else "empty"

    with ThreadPoolExecutor(4) as pool:
        verdicts = list(pool.map(verdict, queries))

    failures = sorted((text for text in verdicts if text not in ("rows", "empty")), key=len)
    print(*failures, sep="\n\n")
    assert not failures, f"{len(failures)} of {len(queries)}; the shortest: {failures[0]}"
    assert verdicts.count("rows") > 0.5 * len(queries), "the queries are too selective to show much"


@pytest.mark.parametrize("kind", ["disk", "bucket", "by-location", "warehouse", "rest", "rest-over-hadoop"])
def test_random_lifetimes_of_tables_on_warm_caches(kind, new_cluster, tables, tmp_path, request):
    with contextlib.ExitStack() as stack:
        env, schema, renames = {}, "default", kind not in ("by-location", "rest-over-hadoop")
        match kind:
            case "disk":
                url, writer = tables, lifetimes.DiskFiles(tables)
            case "bucket":
                s3 = request.getfixturevalue("s3")
                writer, env = lifetimes.BucketFiles(s3, url := s3.new_url()), s3.env
            case "by-location":
                catalog, url = folder_catalog(tmp_path / "lake")
                writer = lifetimes.PyIceberg(catalog)
            case "warehouse":
                url = f"warehouse:{tmp_path / 'lake'}"
            case _:
                server = stack.enter_context(IcebergRest(tmp_path / "lake", over_hadoop=kind == "rest-over-hadoop"))
                (catalog := server.pyiceberg()).create_namespace(schema := NAMESPACE)
                url, writer = server.url, lifetimes.PyIceberg(catalog)
        cluster = new_cluster(tables, env=env, coordinator=DISTRIBUTE | {"catalog": f"lake={url}"}).start(2, 2)
        if kind == "warehouse":
            place = Place(cluster.client(), "lake", url)
            schema, writer = place.schema, lifetimes.Statements(place)
        coordinators, rng, failures = (
            [Endpoint(url, "lake", schema) for url in cluster.urls()],
            random.Random(ROUND),
            [],
        )

        for history, live in lifetimes.lifetimes(writer, ROUND, CHANGES, renames=renames):
            for name in lifetimes.NAMES:
                coordinator = rng.choice(coordinators)
                for sql, expected in lifetimes.questions(name, live.get(name)).items():
                    answer = coordinator.ask(sql)
                    if (None if answer.error in GONE else answer.error or sorted(answer.rows)) != expected:
                        failures.append(f"after {history}\n{sql} gave {answer}, and not {expected}")

    print(*failures, sep="\n\n")
    assert not failures, f"{len(failures)} answers; the first: {failures[0]}"
