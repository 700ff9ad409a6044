"""A query that was accepted outlives every node, and so do its pages and its acknowledgements."""

import os
import signal

import pyarrow as pa
import pytest

from harness import Result, Up, tpc
from harness.cluster import DISTRIBUTE

EXPORT = "SELECT o_orderkey, o_custkey, o_comment FROM orders ORDER BY o_custkey, o_orderkey"


@pytest.fixture(params=["folders", "etcd and S3"])
def options(request, tmp_path, tpch) -> dict:
    services = request.getfixturevalue("services") if request.param == "etcd and S3" else {}
    return {"folder": tmp_path, "tables": tpch, "coordinators": 2, **services, **DISTRIBUTE}


def test_every_node_is_killed_just_after_acceptance(options, history, tpch_oracle):
    queries = [tpc.queries("tpch")[name] for name in ("q03", "q09", "q18", "q21")]
    with Up(**options) as up:
        client = up.client(history=history)
        ids = [client.submit(sql)["id"] for sql in queries[:-1]]
        # So the last cannot end before the kill, however late that comes.
        for worker in up.nodes("worker"):
            os.kill(worker["pid"], signal.SIGSTOP)
        ids.append(client.submit(queries[-1])["id"])
        up.kill_all()
    with Up(**options) as up:
        client = up.client(history=history)
        for sql, query in zip(queries, ids, strict=True):
            tpch_oracle.check(sql, client.result(query))
        assert client.status(ids[-1])["stats"]["takeovers"]


def test_a_reader_resumes_after_its_last_acknowledged_page(options, history, tpch_oracle):
    with Up(**options) as up:
        client = up.client(history=history)
        query = client.submit(EXPORT, page_rows=2000)["id"]
        pages = [client.page(query, number) for number in range(5)]
        client.acknowledge(query, 4)
        up.kill_all()
    with Up(**options) as up:
        client = up.client(history=history)
        assert client.status(query)["acknowledged"] == 4
        pages += client.pages(query, first=5, acknowledge=True)
        assert client.page(query, 0) == pages[0]
    tpch_oracle.check(EXPORT, Result(query, pa.concat_tables(page.table for page in pages), len(pages)))
