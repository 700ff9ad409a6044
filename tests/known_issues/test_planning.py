"""Statements that wait for one catalog hold up some that do not name it."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.known_issues import scene
from harness.services.gateway import Gateway
from harness.services.s3 import s3_env
from harness.workloads.lake import ALWAYS


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/promises-stuck-joins-hold-up-other-joins.md"
)
def test_joins_with_a_catalog_that_hangs_hold_up_no_join_of_others(new_cluster, s3):
    def join(*catalogs: str) -> str:
        return "SELECT 1 FROM " + ", ".join(f"{it}.default.t {it}" for it in catalogs)

    def hang(request):
        is_back.wait()
        return request.forward()

    sound, is_back = ["a", "b", "c", "d"], threading.Event()
    roots = {name: s3.new_url() for name in [*sound, "down"]}
    sets = [it for size in range(1, 5) for it in itertools.combinations(sound, size)]
    with Gateway(s3.endpoint) as gateway, ThreadPoolExecutor(len(sets)) as pool:
        with scene():
            settings = {"catalog": [f"{name}=warehouse:{root}" for name, root in roots.items()], "planning_threads": 1}
            cluster = new_cluster(None, env=s3_env(gateway.url), coordinator=settings).start(1, 1)
            client = cluster.client()
            for name in roots:
                client.query(f"CREATE TABLE {name}.default.t AS SELECT 1 AS x")
            client.query(join("a", "b"))
            gateway.on(roots["down"].rstrip("/").rsplit("/", 1)[1], hang, ALWAYS)
            stuck = [pool.submit(cluster.client().submit, join(*it, "down")) for it in sets]
        try:
            # Whenever the others get their threads, one of these comes after that.
            until = time.monotonic() + 60
            while (began := time.monotonic()) < until and not all(it.done() for it in stuck):
                client.submit(join("a", "b"))
                assert time.monotonic() - began < 3
                time.sleep(0.1)
        finally:
            is_back.set()
