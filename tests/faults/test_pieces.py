"""A lost worker's tasks are made again in pieces, and no row is doubled or dropped, whatever happens meanwhile."""

import pytest

from harness import paths, wait_until
from harness.answers.compare import WrongAnswer

SHUFFLE = """
    SELECT place, count(*), sum(l_extendedprice), min(l_comment)
    FROM (SELECT *, rank() OVER (PARTITION BY l_partkey ORDER BY l_orderkey, l_linenumber) AS place FROM lineitem)
    GROUP BY place
"""
# Its middle stage is volatile, and is never cut. A loss has the stage before it made again in pieces, or the one after.
VOLATILE = SHUFFLE.replace("l_extendedprice", "l_extendedprice * number").replace(
    "FROM lineitem",
    """FROM (
        SELECT *, row_number() OVER (PARTITION BY l_suppkey ORDER BY l_orderkey, l_linenumber) AS number FROM lineitem
    )""",
)
COORDINATOR = {"single_task_bytes": "256KiB", "durability": "lineage", "inline_result_bytes": 0}
# Only tasks that take a while are cut, so the links are thin and every scan waits for the store.
WORKER = {"cores": 4, "bandwidth": "6MiB", "cache_disk": 0, "cache_memory": 0}
# With so many more, most slots are idle however many tasks the victim had, which is the other condition for cutting.
SPARE_CORES = 96


class Loss:
    """A query that has run up to its pages, and the worker of its result, whose loss reaches back to the scan."""

    def __init__(self, cluster, proxy, history, sql):
        self.cluster, self.proxy, self.sql = cluster, proxy, sql
        self.client = cluster.client(history=history)
        proxy.set(median_ms=300, p99_ms=300)
        proxy.hold("/pages/")
        status = self.client.submit(sql)
        self.query, self.owner = status["id"], cluster.node(status["owner"])
        wait_until(lambda: proxy.count("held"), "the result's pages")
        self.stages = self.profile().stages
        self.victim = cluster.node(self.profile().where(stage=self.stages[-1]["id"], end="running")[0].worker)
        proxy.hold("/pages/", "/lineitem/")
        self.add_spare_cores()

    def add_spare_cores(self):
        self.cluster.add_worker(cores=SPARE_CORES)
        self.cluster.wait_ready()

    def profile(self):
        return self.client.profile(self.query)

    def wait_for_pieces(self, other_than=()):
        """Returns a worker on which a piece of the scan is waiting for the store."""

        def workers():
            running = self.profile().where(stage=0, end="running")
            return [it.worker for it in running if it.piece is not None and it.worker not in other_than]

        return self.cluster.node(wait_until(workers, "pieces of the scan")[0])

    def finish(self, oracle):
        self.proxy.set()
        self.proxy.release()
        oracle.check(self.sql, self.client.result(self.query))
        self.client.wait_ended(self.query)

    def stages_made_in_pieces(self):
        return {it.stage for it in self.profile().where(end="won") if it.piece is not None}


@pytest.fixture
def start(new_cluster, tpch_on_s3, services, proxy, history):
    def start(sql=SHUFFLE, binary=None, **settings):
        options = {"coordinator": COORDINATOR | settings, "worker": WORKER}
        cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, **options)
        cluster.binary = binary or cluster.binary
        return Loss(cluster.start(coordinators=2, workers=4), proxy, history, sql)

    return start


def test_a_scan_and_a_shuffle_are_made_again_in_pieces_though_their_rebuilders_die(start, tpch_oracle):
    loss = start()
    loss.victim.kill()
    dead = []
    for _ in range(2):
        loss.add_spare_cores()
        rebuilder = loss.wait_for_pieces(other_than=dead)
        dead.append(rebuilder.id)
        rebuilder.kill()

    loss.finish(tpch_oracle)
    assert loss.stages_made_in_pieces() >= {0, 1}
    assert loss.owner.events("digest_confirmed")


def test_a_holder_may_wake_while_its_outputs_are_made_again_in_pieces(start, tpch_oracle):
    loss = start()
    loss.victim.freeze()
    loss.wait_for_pieces()
    loss.proxy.release()
    wait_until(lambda: loss.profile().where(stage=0, rerun=True, end="won"), "a piece to be made")
    loss.victim.thaw()

    loss.finish(tpch_oracle)


def test_a_successor_adopts_the_pieces_that_are_under_way(start, tpch_oracle):
    loss = start()
    loss.victim.kill()
    loss.wait_for_pieces()
    (successor,) = (node for node in loss.cluster.coordinators if node is not loss.owner)
    loss.owner.kill()
    wait_until(lambda: successor.events("attempt_adopted"), "the takeover")

    loss.finish(tpch_oracle)
    assert 0 in loss.stages_made_in_pieces()


def test_the_stages_around_a_volatile_one_are_made_again_in_pieces(start, tpch_oracle):
    loss = start(VOLATILE)
    loss.victim.kill()
    wait_until(lambda: loss.owner.events("task_cut"), "a task to be cut")

    loss.finish(tpch_oracle)
    assert loss.stages[1]["repeatability"] == "Volatile"
    assert loss.stages_made_in_pieces() in ({0}, {2}, {0, 2})


def test_pieces_of_two_cuts_would_be_noticed(start, tpch_oracle):
    loss = start(binary=paths.SABOTAGE_BINARY, sabotage="pieces")
    loss.victim.kill()
    loss.wait_for_pieces()
    loss.proxy.release()

    rows = loss.client.result(loss.query)
    with pytest.raises(WrongAnswer):
        tpch_oracle.check(SHUFFLE, rows)


def test_scans_that_wait_as_long_as_all_the_others_are_not_moved(new_cluster, tpch_on_s3, services, proxy, history):
    """The tests above count on every worker's keeping some of the scan."""
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=COORDINATOR, worker=WORKER)
    client = cluster.start(coordinators=1, workers=4).client(history=history)
    proxy.set(median_ms=3000, p99_ms=3000)
    query = client.submit(SHUFFLE)["id"]
    wait_until(lambda: client.profile(query).where(stage=1, end="won"), "the scan to end")
    proxy.set()

    assert len(client.profile(query).where(stage=0, end="won")) > 4
    assert not client.profile(query).where(stage=0, end="returned")
    client.result(query)
