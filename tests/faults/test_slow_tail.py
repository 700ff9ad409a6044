"""A request to the store that stalls is sent again, and the copy that loses does no harm, however late it comes."""

import threading
from collections.abc import Iterator

import pytest

from harness import Cluster, wait_until
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import s3_env

NAMES = {"catalog": "w", "schema": "default"}
STEPS_OF_A_WRITE = [
    r"^PUT \S*/writes/",
    r"^PUT \S*/data/",
    r"^PUT \S*/metadata/manifest-",
    r"^PUT \S*/metadata/snap-",
    r"^HEAD \S*/metadata/snap-",
    r"^PUT \S*metadata\.json",
    r"^PUT \S*/_requests/",
    r"^PUT \S*/_catalog/\d",
    r"^PUT \S*/_catalog/head-",
    r"^POST \S*\?delete[^>]*>(?s:.)*/_catalog/head-",
    r"^GET \S*list-type\S*_catalog",
]


class Stalls:
    """Answers a request only once its second copy has come, and never answers that. So a retry is not enough."""

    def __init__(self, gateway: Gateway):
        self.gateway, self.kept, self.is_over = gateway, [], threading.Event()

    def next(self, pattern: str, is_applied: bool = False) -> None:
        """The second copy is `kept`. If it `is_applied`, it also overtakes the first."""
        first, has_twin, lock = [], threading.Event(), threading.Lock()

        def stall(request: Request) -> Answer | None:
            with lock:
                first[:] = first or [request]
                if is_twin := request is not first[0] and request == first[0] and not has_twin.is_set():
                    if is_applied:
                        request.forward()
                    self.kept.append(request)
                    has_twin.set()
            if request is first[0]:
                has_twin.wait(60)
            # Two listings can be equal by chance.
            elif is_twin or (request == first[0] and request.method != "GET"):
                self.is_over.wait()
                return None
            return request.forward()

        self.gateway.on(pattern, stall, float("inf"))


@pytest.fixture
def stalls(s3) -> Iterator[Stalls]:
    with Gateway(s3.endpoint) as gateway:
        yield (stalls := Stalls(gateway))
        stalls.is_over.set()


@pytest.fixture
def cluster(new_cluster, s3, stalls) -> Cluster:
    settings = {"catalog": f"w=warehouse:{s3.new_url()}", "sweep_seconds": 3600, "inline_result_bytes": 0}
    return new_cluster(None, store=s3.new_url(), env=s3_env(stalls.gateway.url), coordinator=settings).start(1, 1)


@pytest.mark.parametrize("is_applied", [False, True], ids=["late-copy", "meets-its-twin"])
def test_each_step_of_a_write_is_hedged_and_the_write_is_made_once(cluster, stalls, is_applied):
    client = cluster.client()
    client.query("CREATE TABLE t AS SELECT -1 AS n", **NAMES)
    for number, step in enumerate(STEPS_OF_A_WRITE):
        stalls.next(step, is_applied)
        assert client.query(f"INSERT INTO t VALUES {number}", **NAMES).rows == [(1,)]
        assert len(stalls.kept) == number + 1, step

    statuses = {step: request.forward().status for step, request in zip(STEPS_OF_A_WRITE, stalls.kept, strict=True)}
    # Neither the time of a manifest list nor a record of the catalog can change.
    assert [statuses[r"^PUT \S*/metadata/snap-"], statuses[r"^PUT \S*/_catalog/\d"]] == [412, 412]
    client.query("INSERT INTO t VALUES -2", **NAMES)
    assert client.query("SELECT n FROM t ORDER BY n", **NAMES).rows == [(n,) for n in range(-2, len(STEPS_OF_A_WRITE))]


def test_a_commit_is_not_refused_while_a_copy_of_it_is_under_way(cluster, stalls):
    client, is_denied = cluster.client(), threading.Event()

    def deny(_: Request) -> Answer:
        is_denied.set()
        return Answer(403, b"<Error><Code>AccessDenied</Code></Error>")

    client.query("CREATE TABLE t (n integer)", **NAMES)
    stalls.gateway.on(r"^PUT \S*/_catalog/\d", deny, float("inf"))
    stalls.gateway.on(r"^PUT \S*/_catalog/\d", lambda request: is_denied.wait(60) and request.forward())
    assert client.query("INSERT INTO t VALUES 1", **NAMES).rows == [(1,)]
    assert is_denied.is_set() and client.query("SELECT n FROM t", **NAMES).rows == [(1,)]


@pytest.mark.parametrize("method", ["PUT", "GET"])
def test_a_page_is_hedged(cluster, stalls, method):
    stalls.next(rf"^{method} [^ ?]*/pages/")
    assert cluster.client().query("SELECT value FROM range(1000) ORDER BY 1").rows == [(n,) for n in range(1000)]
    assert len(stalls.kept) == 1
    assert method == "GET" or cluster.workers[0].metric("store_hedges_total") > 0


def test_a_page_that_a_late_copy_brings_back_is_collected_again(new_cluster, tables, s3, stalls):
    def pages() -> list[str]:
        return [path for path in s3.objects(cluster.store) if path.startswith("pages/")]

    settings = {"sweep_seconds": 1, "retention_seconds": 2, "inline_result_bytes": 0}
    cluster = new_cluster(tables, store=s3.new_url(), env=s3_env(stalls.gateway.url), coordinator=settings).start(1, 1)
    stalls.next(r"^PUT \S*/pages/")
    (client := cluster.client()).submit("SELECT value FROM range(1000)", id="q")
    wait_until(lambda: client.request("GET", "/v1/queries/q").status == 410 and not pages(), "its expiry", timeout=60)
    assert stalls.kept[0].forward().status == 200
    wait_until(lambda: not pages(), "the copy to go", timeout=60)
