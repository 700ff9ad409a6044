"""Writers change a table on S3 while a query reads it. The store holds the query's reads until they have done so."""

import io
import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import QueryFailed, wait_until
from harness.cluster import DISTRIBUTE
from harness.known_issues import happens
from harness.services.s3 import BUCKET, S3
from harness.tables.iceberg import NAMESPACE, data_files, delete_positions, rest_catalog

TOTAL = "SELECT count(*), sum(n) FROM t"


def numbers(start: int, stop: int) -> pa.Table:
    return pa.table({"n": range(start, stop)})


def total(start: int, stop: int) -> list[tuple]:
    return [(stop - start, sum(range(start, stop)))]


def submit_and_hold(client, proxy) -> str:
    held = proxy.count("held")
    proxy.hold(".parquet")
    query = client.submit(TOTAL)["id"]
    wait_until(lambda: proxy.count("held") > held, "a worker to start reading")
    return query


@pytest.fixture
def folder(s3):
    url = s3.new_url()

    def put(name: str, rows: pa.Table) -> None:
        pq.write_table(rows, buffer := io.BytesIO(), row_group_size=100)
        s3.client.put_object(Bucket=BUCKET, Key=f"{url.split('/', 3)[3]}/t/{name}", Body=buffer.getvalue())

    put("city=S%C3%A3o Paulo/a.parquet", numbers(0, 1000))
    return url, put


def test_a_file_added_during_a_query_is_only_in_the_next(folder, new_cluster, services, proxy, history):
    url, put = folder
    client = new_cluster(url, **services, worker_env=proxy.env, coordinator=DISTRIBUTE).start().client(history=history)
    query = submit_and_hold(client, proxy)
    put("city=Oslo/b.parquet", numbers(1000, 2000))
    proxy.release()
    assert client.result(query).rows == total(0, 1000)
    assert client.query(TOTAL).rows == total(0, 2000)
    assert client.query(f"{TOTAL} WHERE city = 'São Paulo'").rows == total(0, 1000)


@pytest.mark.parametrize("footer_is_cached", [False, True])
def test_a_file_overwritten_during_a_query_fails_it(footer_is_cached, folder, new_cluster, services, proxy, history):
    url, put = folder
    client = new_cluster(url, **services, worker_env=proxy.env).start(workers=1).client(history=history)
    if footer_is_cached:
        client.query("SELECT count(*) FROM t")
    query = submit_and_hold(client, proxy)
    put("city=S%C3%A3o Paulo/a.parquet", numbers(5, 10))
    proxy.release()
    with pytest.raises(QueryFailed) as failure:
        client.result(query)
    assert (failure.value.code, failure.value.retryable) == ("SNAPSHOT_GONE", True)
    assert "a.parquet" in failure.value.message
    assert client.query(TOTAL).rows == total(5, 10)


def test_one_round_of_the_workers_shows_that_an_object_was_overwritten(folder, new_cluster, services, proxy):
    url, put = folder
    cluster = new_cluster(url, **services, worker_env=proxy.env).start(workers=5)
    client, leaving = cluster.client(), cluster.workers[0]
    # No replacement for it is waited for.
    leaving.notice(1)
    leaving.process.wait()
    # A coordinator blames no file in its first seconds.
    time.sleep(4.5)
    query = submit_and_hold(client, proxy)
    put("city=S%C3%A3o Paulo/a.parquet", numbers(5, 10))
    proxy.release()
    assert client.wait_ended(query)["error"]["code"] == "SNAPSHOT_GONE"
    workers = [attempt.worker for attempt in client.profile(query).where(end="failed")]
    assert len(set(workers)) == 4 and len(workers) < 8


def test_workers_whose_endpoint_has_other_versions_fail_no_query(folder, new_cluster, s3, tmp_path):
    url, put = folder
    with S3(tmp_path / "other") as other:
        pq.write_table(numbers(5, 10), stale := io.BytesIO())
        for name in (f"city={city}/{n}.parquet" for city in ("Oslo", "Rome") for n in range(8)):
            put(name, numbers(0, 1000))
            other.client.put_object(Bucket=BUCKET, Key=f"{url.split('/', 3)[3]}/t/{name}", Body=stale.getvalue())
        cluster = new_cluster(url, env=s3.env, coordinator=DISTRIBUTE | {"split_bytes": 1000}).start(workers=1)
        cluster.env["worker"] = other.env
        misled = {cluster.add_worker().id for _ in range(3)}
        cluster.wait_ready()
        client = cluster.client()
        assert client.query(f"{TOTAL} WHERE city = 'Oslo'", id="q").rows == [(8000, 8 * sum(range(1000)))]
        assert {attempt.worker for attempt in client.profile("q").where(end="failed")} & misled

        # Having been wrong once, they are not believed while the sound one is being replaced.
        sound = next(it for it in cluster.workers if it.id not in misled)
        known = {attempt.worker for attempt in client.profile("q").where(end="failed")}
        for worker in [sound, *map(cluster.node, misled - known)]:
            worker.notice(30)
        wait_until(lambda: {it.id for it in cluster.workers} == known, "the others to leave")
        query = client.submit(f"{TOTAL} WHERE city = 'Rome'")["id"]
        assert not happens(lambda: client.status(query)["error"], 5)
        cluster.env["worker"] = s3.env
        cluster.add_worker()
        assert client.result(query).rows == [(8000, 8 * sum(range(1000)))]


def test_a_store_that_is_down_is_reported_as_such(folder, new_cluster, proxy):
    client = new_cluster(folder[0], env=proxy.env).start(workers=1).client()
    proxy.set(down=True)
    response = client.request("PUT", "/v1/queries/down", {"sql": TOTAL})
    assert (response.status, response.json()["error"]["code"]) == (503, "STORE_UNAVAILABLE")
    proxy.set(throttle=0.5)
    assert client.query(TOTAL).rows == total(0, 1000)


@pytest.fixture
def warehouse(s3, new_cluster, services, proxy, history):
    catalog, url, env = rest_catalog(s3)
    options = services | {"env": services["env"] | env}
    cluster = new_cluster(f"{url}&namespace={NAMESPACE}", **options, worker_env=proxy.env, coordinator=DISTRIBUTE)
    return catalog, cluster.start().client(history=history)


def test_commits_during_a_query_do_not_change_its_answer(warehouse, proxy):
    catalog, client = warehouse
    table = catalog.create_table(f"{NAMESPACE}.t", numbers(0, 1).schema)
    table.append(numbers(0, 1000))
    commits = [
        (lambda: table.append(numbers(1000, 2000)), total(0, 2000)),
        (lambda: table.overwrite(numbers(7, 70)), total(7, 70)),
        (lambda: delete_positions(table, data_files(table)[0], [0, 1]), total(9, 70)),
    ]
    before = total(0, 1000)
    for commit, after in commits:
        query = submit_and_hold(client, proxy)
        commit()
        proxy.release()
        assert client.result(query).rows == before
        before = after
    assert client.query(TOTAL).rows == before


def test_a_name_in_a_rest_catalog_never_leads_to_another_namespace(s3, new_cluster, services):
    catalog, url, env = rest_catalog(s3)
    client = new_cluster(url, **services | {"env": services["env"] | env}).start().client()
    for namespace in ("default", "other"):
        catalog.create_namespace(namespace)
    counts = {f"{NAMESPACE}.t": 1, "other.t": 2, "other.single": 3, "default.t": 4}
    for name, stop in counts.items():
        catalog.create_table(name, numbers(0, 1).schema).append(numbers(0, stop))
    listing = (
        "SELECT table_schema, table_name FROM information_schema.tables WHERE table_schema <> 'information_schema'"
    )
    assert {".".join(row) for row in client.query(listing).rows} == set(counts)
    for name, count in (counts | {"t": 4}).items():
        assert client.query(f"SELECT count(*) FROM {name}").rows == [(count,)]
    catalog.drop_table("default.t")
    catalog.drop_table(f"{NAMESPACE}.t")
    for name in ("t", "single", "missing", "nowhere.t", '"other.t"', '"../other/t"', 'other."%2e%2e"'):
        with pytest.raises(QueryFailed) as failure:
            client.query(f"SELECT * FROM {name}")
        assert failure.value.code == "TABLE_NOT_FOUND", name
    with pytest.raises(QueryFailed, match="TABLE_NOT_FOUND"):
        client.query(f"DROP TABLE {NAMESPACE}.t")


def test_the_namespace_in_a_catalogs_url_is_the_default_schema_and_the_only_one(warehouse):
    catalog, client = warehouse
    catalog.create_namespace("other")
    for name, stop in {f"{NAMESPACE}.t": 1, "other.t": 2, "other.single": 3}.items():
        catalog.create_table(name, numbers(0, 1).schema).append(numbers(0, stop))
    for name in ("t", "holdfast.default.t"):
        assert client.query(f"SELECT count(*) FROM {name}").rows == [(1,)]
    # Access rules go by names, so a table has only one.
    for name in ("single", "other.t", f"{NAMESPACE}.t"):
        with pytest.raises(QueryFailed) as failure:
            client.query(f"SELECT * FROM {name}")
        assert failure.value.code == "TABLE_NOT_FOUND", name


def test_workers_whose_endpoint_has_other_versions_wait_for_a_sound_one(folder, new_cluster, s3, tmp_path):
    """They have never been wrong before, and no other worker is known."""
    url, put = folder
    with S3(tmp_path / "other") as other:
        pq.write_table(numbers(5, 10), stale := io.BytesIO())
        for name in (f"city=Rome/{n}.parquet" for n in range(8)):
            put(name, numbers(0, 1000))
            other.client.put_object(Bucket=BUCKET, Key=f"{url.split('/', 3)[3]}/t/{name}", Body=stale.getvalue())
        settings = DISTRIBUTE | {"split_bytes": 1000}
        cluster = new_cluster(url, env=s3.env, worker_env=other.env, coordinator=settings).start(workers=2)
        client, log = cluster.client(), cluster.coordinators[0].process.log
        query = client.submit(f"{TOTAL} WHERE city = 'Rome'")["id"]
        client.wait_for(query, lambda _: log.read_text().count("tried the files") >= 3, "three verdicts to be put off")

        cluster.env["worker"] = s3.env
        cluster.add_worker()

        assert client.result(query).rows == [(8000, 8 * sum(range(1000)))]
