"""The wanted cores follow the queued work, and a fleet without workers refuses nothing."""

from harness import tpc, wait_until

# Its bytes say nothing of its work.
ENDLESS = "SELECT max(a.l_partkey + b.l_suppkey) AS {name} FROM lineitem a, lineitem b"
TILE = "SELECT count(*) FROM lineitem WHERE l_quantity > {least}"


def wanted_cores(cluster) -> float:
    metrics = cluster.client().request("GET", "/metrics").body.decode().splitlines()
    return next(float(line.split()[1]) for line in metrics if line.startswith("holdfast_wanted_cores "))


def test_queries_that_wait_count_for_what_the_first_of_their_kind_turns_out_to_need(new_cluster):
    settings = {"max_running_adhoc": 1, "worker_start_seconds": 9}
    cluster = new_cluster(tpc.tables("tpch", 0.1), coordinator=settings, worker={"cores": 1}).start(1, 1)
    client = cluster.client()
    queries = [client.submit(ENDLESS.format(name="x" * length))["id"] for length in range(1, 31)]

    # Once the first has used 2 s, the others need as much each. That is 10 cores, to clear it in 6 s.
    wait_until(lambda: wanted_cores(cluster) >= 10, "the wanted cores to follow the queue")
    assert client.status(queries[-1])["state"] == "queued"


def test_dashboards_wait_for_the_first_worker_however_low_the_limit(new_cluster):
    settings = {"longest_wait_seconds": "0,0,0", "reuse": "off"}
    cluster = new_cluster(tpc.tables("tpch", 0.1), coordinator=settings).start(1, 0)
    client = cluster.client()
    for number in range(100):
        body = {"sql": TILE.format(least=50 + number), "class": "dashboard"}
        assert client.request("PUT", f"/v1/queries/tile-{number}", body).status in (200, 201)
    assert wanted_cores(cluster) >= 1

    cluster.add_worker()
    assert [client.result(f"tile-{number}").rows for number in range(100)] == [[(0,)]] * 100
