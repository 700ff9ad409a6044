"""Folders and Iceberg tables with random histories give the answers that DuckDB gives over the rows written to them.

The oracle never sees a file, so it shares no mistake about statistics, partitions or deletes. RANDOM_TABLES=100 makes
more tables, and RANDOM_ROUND=1, 2, ... makes others. A table's name ends in its seed.
"""

import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Oracle, QueryFailed
from harness.answers.compare import WrongAnswer
from harness.cluster import DISTRIBUTE
from harness.tables.iceberg import folder_catalog
from harness.tables.random_tables import COLUMNS, IcebergHistory, pruning_query, write_folder

COUNT = int(os.environ.get("RANDOM_TABLES", "8"))
ROUND = int(os.environ.get("RANDOM_ROUND", "0"))
QUERIES_PER_TABLE = 40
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
