"""Statements that wait for one catalog hold up none that do not name it."""

import itertools
import threading

from harness import wait_until
from harness.known_issues import Submission, scene
from harness.services.gateway import Gateway
from harness.services.s3 import s3_env
from harness.workloads.lake import ALWAYS


def test_joins_with_a_catalog_that_hangs_hold_up_no_join_of_others(new_cluster, s3):
    def join(*catalogs: str) -> str:
        return "SELECT 1 FROM " + ", ".join(f"{it}.default.t {it}" for it in catalogs)

    def hang(request):
        hangs.set()
        is_back.wait()
        return request.forward()

    sound, hangs, is_back = ["a", "b", "c", "d"], threading.Event(), threading.Event()
    roots = {name: s3.new_url() for name in [*sound, "down"]}
    sets = [it for size in range(1, 5) for it in itertools.combinations(sound, size)]
    with Gateway(s3.endpoint) as gateway:
        with scene():
            settings = {"catalog": [f"{name}=warehouse:{root}" for name, root in roots.items()], "planning_threads": 1}
            cluster = new_cluster(None, env=s3_env(gateway.url), coordinator=settings).start(1, 1)
            client = cluster.client()
            for name in roots:
                client.query(f"CREATE TABLE {name}.default.t AS SELECT 1 AS x")
            client.query(join("a", "b"))
            gateway.on(roots["down"].rstrip("/").rsplit("/", 1)[1], hang, ALWAYS)
            [url] = cluster.urls()
            stuck = [Submission(url, join(*it, "down")) for it in sets]
            wait_until(hangs.is_set, "a statement to wait for the catalog")
        try:
            # Each must be answered before any that is stuck. Of so many, some come when all threads are taken.
            for _ in range(50):
                assert Submission(url, join("a", "b")).wait() == 201
                assert [it.wait(0) for it in stuck] == [None] * len(stuck)
        finally:
            is_back.set()
