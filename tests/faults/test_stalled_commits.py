"""A commit that stalls comes to an end, and holds up no other table."""

import threading

from harness import wait_until
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import s3_env
from harness.workloads.lake import ALWAYS, Lake, lake_cluster


def test_a_slow_commit_holds_up_no_other_table(tmp_path, iceberg_rest):
    go_on = threading.Event()

    def hold(request: Request) -> Answer:
        go_on.wait()
        return request.forward()

    with lake_cluster(tmp_path / "cluster", iceberg_rest.url) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        names = [f"t{number}" for number in range(33)]
        lake.direct(*(f"CREATE TABLE {name} (n integer)" for name in names))
        lake.gateway.on("^POST .*add-snapshot", hold, ALWAYS)
        queries = [lake.submit(f"INSERT INTO {name} VALUES 1") for name in names]

        def commits() -> list[str]:
            return [it.path for it in list(lake.gateway.seen) if b"add-snapshot" in it.body]

        try:
            for query in queries:
                lake.client.wait_for(query, lambda status: status["committing"])
            # After ten seconds a request times out, and gives up its turn.
            wait_until(lambda: len(set(commits())) == len(names), "a commit to each table", timeout=8)
        finally:
            go_on.set()
        assert {lake.ending(query) for query in queries} == {"complete"}


class MissingBody(bytes):
    """Announces a byte that is never sent."""

    def __len__(self) -> int:
        return 1


def test_an_answer_that_stops_after_its_headers_is_given_up(new_cluster, s3):
    with Gateway(s3.endpoint) as bucket:
        settings, stalled = {"catalog": f"local=warehouse:{s3.new_url()}"}, []
        client = new_cluster(None, env=s3_env(bucket.url), coordinator=settings).start(1, 1).client(patience=120)
        client.query("CREATE TABLE local.default.t (n integer)")
        bucket.on(r"(?s)^POST \S*delete.*head-", lambda it: stalled.append(it) or Answer(200, MissingBody()))
        for _ in range(3):
            client.query("INSERT INTO local.default.t VALUES 1")
        assert stalled and client.query("SELECT count(*) FROM local.default.t").rows == [(3,)]
