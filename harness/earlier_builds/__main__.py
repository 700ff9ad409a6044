"""Has one build store tables, views, ended queries and writes in flight, and archives them for the tests of upgrades.

    python -m harness.earlier_builds BINARY NAME

This writes NAME-folder.tar.xz and NAME-etcd.tar.xz, one for each kind of ledger, to tests/earlier_builds.
NAME-changed.tar.xz has what `changed_tables.py` describes.
"""

import argparse
import contextlib
import json
import os
import random
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .. import Client, Up, wait_until
from ..services.etcd import Etcd
from . import ANSWERS, ARCHIVES, FOLDER, changed_tables, exclusive_folder, json_pages, json_rows, pack, start

WAREHOUSE_LOG = FOLDER / "warehouse/_catalog"
ORDERS = """
    SELECT n AS id, date_add('day', n % 70, DATE '2024-01-01') AS day, CAST(n * 1.25 AS decimal(12, 2)) AS amount,
        ARRAY['München', 'a b/c', NULL][n % 3 + 1] AS town
    FROM UNNEST(sequence({}, {})) AS t(n)"""
WRITES = [
    f"CREATE TABLE orders WITH (partitioning = ARRAY['month(day)', 'town']) AS {ORDERS.format(1, 2000)}",
    f"INSERT INTO orders {ORDERS.format(2001, 2010)}",
    f"CREATE TABLE bucketed WITH (partitioning = ARRAY['bucket(id, 2)']) AS {ORDERS.format(1, 20)}",
    """CREATE TABLE nested (id integer NOT NULL COMMENT 'the key', tags array(varchar),
        stock map(varchar, array(bigint)), address row(street varchar, place row(x double, y double)))
        COMMENT 'nested types'""",
    """INSERT INTO nested VALUES
        (1, ARRAY['a', NULL], MAP(ARRAY['k'], ARRAY[ARRAY[1, 2]]), ROW('東京', ROW(1.5e0, -2e0)))""",
    "INSERT INTO nested (id) VALUES 2",
    """CREATE TABLE scalars AS SELECT 1 AS id, true AS flag, REAL '0.5' AS ratio, X'00ff' AS bytes,
        DECIMAL '12345678901234567890.123456789' AS wide, TIME '01:02:03.456789' AS opens,
        TIMESTAMP '2024-02-29 01:02:03.456789' AS seen, TIMESTAMP '2024-02-29 01:02:03.456789 UTC' AS sent""",
    """CREATE TABLE sketches AS SELECT id % 2 AS id, CAST(qdigest_agg(id) AS varbinary) AS quantiles,
        CAST(approx_set(id) AS varbinary) AS members FROM orders GROUP BY 1""",
    "CREATE TABLE replaced AS SELECT 'before' AS word",
    "CREATE OR REPLACE TABLE replaced AS SELECT 7 AS id",
    "CREATE TABLE first_name AS SELECT 8 AS id",
    "ALTER TABLE first_name RENAME TO renamed",
    "CREATE TABLE dropped AS SELECT 9 AS id",
    "DROP TABLE dropped",
    "CREATE VIEW totals AS SELECT town, count(*) AS orders, sum(amount) AS amount FROM orders GROUP BY town",
    "CREATE VIEW named_totals AS SELECT upper(town) AS town, amount FROM totals WHERE town IS NOT NULL",
    "CREATE TABLE in_flight (query varchar)",
]
TABLES = ["orders", "bucketed", "nested", "scalars", "sketches", "replaced", "renamed", "early"]
READS = [
    *(f"SELECT * FROM {name} ORDER BY 1" for name in [*TABLES, "totals", "named_totals"]),
    "SELECT count(*) FROM orders WHERE town = 'a b/c' AND day >= DATE '2024-02-01'",
    "SELECT * FROM bucketed WHERE id = 7",
    "SELECT id, value_at_quantile(CAST(quantiles AS qdigest(bigint)), 0.5) FROM sketches ORDER BY 1",
    "SELECT id, cardinality(CAST(members AS hyperloglog)) FROM sketches ORDER BY 1",
    "SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'shop' ORDER BY 1",
]


def request(query: str, sql: str, **options: int) -> dict[str, Any]:
    """The arguments of `Client.submit`, which are archived so that a test can send the same request again."""
    return {"id": query, "sql": sql, "catalog": "local", "schema": "shop", **options}


@contextlib.contextmanager
def frozen_worker(up: Up) -> Iterator[None]:
    [worker] = up.nodes("worker")
    os.kill(worker["pid"], signal.SIGSTOP)
    yield
    os.kill(worker["pid"], signal.SIGCONT)


def expire_a_write(up: Up) -> dict[str, Any]:
    """Returns the request of an INSERT of which the ledger keeps only a tombstone."""
    client, sent = up.client(), request("expired", "INSERT INTO early VALUES 1")
    client.query("CREATE SCHEMA local.shop")
    client.query("CREATE TABLE local.shop.early (id integer)")
    client.result(client.submit(**sent)["id"])
    wait_until(lambda: client.request("GET", "/v1/queries/expired").status == 410, "the write to expire")
    return sent


def end_queries(up: Up) -> list[dict[str, Any]]:
    """Runs statements to every kind of ending. Returns the request, the status and the pages of each."""
    client = up.client()
    complete = [request(f"write-{n}", sql) for n, sql in enumerate(WRITES)]
    complete += [request(f"read-{n}", sql, page_rows=900) for n, sql in enumerate(READS)]
    # The log of this one is too large for the ledger, which keeps it in the store.
    complete.append(request("long", f"SELECT '{random.Random(0).randbytes(24_000).hex()}' AS digits"))
    for sent in complete:
        client.result(client.submit(**sent)["id"])
    wait_until(lambda: any(FOLDER.glob("store/records/long/*")), "the large log to reach the store")
    client.acknowledge("read-0", 1)

    failed = request("failed", "INSERT INTO renamed SELECT id / (id - 8) FROM renamed")
    assert client.wait_ended(client.submit(**failed)["id"])["state"] == "failed"
    cancelled = request("cancelled", "INSERT INTO renamed VALUES 99")
    with frozen_worker(up):
        assert client.cancel(client.submit(**cancelled)["id"])["state"] == "cancelled"
    return [
        {
            "request": sent,
            "status": client.status(sent["id"]),
            "pages": json_pages(client, sent["id"]) if sent in complete else [],
        }
        for sent in [*complete, failed, cancelled]
    ]


def submit_write(url: str, query: str) -> dict[str, Any]:
    """Submits an INSERT of one row, which holds the query's own id. Returns the request."""
    sent = request(query, f"INSERT INTO in_flight VALUES '{query}'")
    Client([url]).submit(**sent)
    return sent


def interrupt_commit(up: Up, owner: dict[str, Any], query: str, *, is_applied: bool) -> dict[str, Any]:
    """Leaves a write prepared and its owner frozen, either before or after the warehouse has got its record.

    A commit reads the warehouse's log to its end both before and after it adds a record. A named pipe in the place of
    a future record blocks that read.
    """
    position = max(int(path.stem) for path in WAREHOUSE_LOG.glob("*.json")) + 1
    record, following = (WAREHOUSE_LOG / f"{n:020}.json" for n in (position, position + 1))
    pipe = following if is_applied else record
    with frozen_worker(up):
        sent = submit_write(owner["url"], query)
        os.mkfifo(pipe)
    assert Client([owner["url"]]).wait_for(query, lambda status: status["committing"])["owner"] == owner["id"]
    wait_until(record.exists, "the commit's record")
    os.kill(owner["pid"], signal.SIGSTOP)
    pipe.unlink()
    assert record.exists() == is_applied
    return sent


def make_archive(binary: Path, archive: Path, etcd: Etcd | None) -> None:
    answers: dict[str, Any] = {"tables": TABLES}
    with start(binary, etcd, coordinators=1, retention_seconds=2) as up:
        answers["expired"] = expire_a_write(up)
    # Each write in flight has a coordinator of its own, and no peer takes it over when that one is frozen.
    with start(binary, etcd, coordinators=3, takeover_after_ms=600_000, dead_after_seconds=600) as up:
        client, (first, second, third) = up.client(), up.nodes("coordinator")
        answers["engine_version"] = client.nodes()[first["id"]]["engine_version"]
        answers["ended"] = end_queries(up)
        answers["rows"] = {sql: json_rows(client, sql) for sql in READS}
        answers["in_flight"] = [
            interrupt_commit(up, first, "applied", is_applied=True),
            interrupt_commit(up, second, "prepared", is_applied=False),
        ]
        os.kill(up.nodes("worker")[0]["pid"], signal.SIGSTOP)
        answers["in_flight"].append(submit_write(third["url"], "running"))
        statuses = [Client([third["url"]]).status(sent["id"]) for sent in answers["in_flight"]]
        assert [(it["state"], it["committing"]) for it in statuses] == [("running", it) for it in (True, True, False)]
        up.kill_all()
    ANSWERS.write_text(json.dumps(answers))
    pack(archive, etcd)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path, help="the earlier build")
    parser.add_argument("name", help="its version or commit")
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    with exclusive_folder():
        make_archive(binary, ARCHIVES / f"{arguments.name}-folder.tar.xz", None)
    with exclusive_folder(), Etcd(FOLDER / "etcd", members=1) as etcd:
        make_archive(binary, ARCHIVES / f"{arguments.name}-etcd.tar.xz", etcd)
    with exclusive_folder():
        changed_tables.make_archive(binary, ARCHIVES / f"{arguments.name}-changed.tar.xz")


if __name__ == "__main__":
    main()
