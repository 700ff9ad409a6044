"""Random queries give DuckDB's answers where a join's left side is partitioned by the key ranges of its right side.

A failure names its seed, which `range_partitioned_join_query` turns back into the text.
"""

import re
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from harness import Client, Oracle, QueryFailed
from harness.answers.compare import WrongAnswer
from harness.random_sql import range_partitioned_join_query, write_keyed_tables

COUNT = 60
NO_BROADCASTS = {"split_bytes": "32KiB", "partition_bytes": "256KiB", "broadcast_bytes": 0, "single_task_bytes": 0}
SOME_BROADCASTS = {"split_bytes": "64KiB", "partition_bytes": "64KiB", "broadcast_bytes": "32KiB"}
# Tables count as being in order only by keys of these types.
KEYS = {
    "bigint": (pa.int64(), "0", NO_BROADCASTS),
    "integer": (pa.int32(), "0", NO_BROADCASTS | SOME_BROADCASTS),
    "date": (pa.date32(), "DATE '1970-01-01'", NO_BROADCASTS),
}


def is_sent(client: Client, sql: str) -> bool:
    """A stage that was cut into key ranges may still be broadcast or shuffled, so this looks at its reader too."""
    plan = "\n".join(line for (line,) in client.query(f"EXPLAIN ANALYZE {sql}").rows)
    return any(f"[build] Read: stage {stage}\n" in plan for stage in re.findall(r"Stage (\d+) .* key ranges of", plan))


@pytest.mark.parametrize("key", KEYS)
def test_range_partitioned_joins(key, new_cluster, tmp_path):
    type, zero, sizes = KEYS[key]
    number, tables = list(KEYS).index(key), tmp_path / "tables"
    write_keyed_tables(tables, number, type)
    client = new_cluster(tables, coordinator=sizes, worker={"cores": 2}).start(workers=3).client()
    oracle = Oracle(tables, threads=1)

    def has_sent_rows(seed: int) -> bool:
        sql = range_partitioned_join_query(seed, zero)
        try:
            answer = client.query(sql).table
            oracle.check_exactly(sql, answer)
        except (QueryFailed, WrongAnswer) as error:
            raise AssertionError(f"seed {seed}: {error}\n{sql}") from error
        return len(answer) > 0 and is_sent(client, sql)

    with ThreadPoolExecutor(4) as pool:
        sent = sum(pool.map(has_sent_rows, range(number * COUNT, (number + 1) * COUNT)))

    print(f"{sent} of {COUNT} had a range-partitioned join and rows")
    assert sent >= COUNT / 4
