"""No duty of the collector waits behind another, behind one query, or behind a coordinator that cannot do it."""

import re
import secrets
from pathlib import Path

from harness import Client, Cluster, wait_until
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import BUCKET, s3_env
from harness.system.files import matches
from harness.workloads.lake import ALWAYS
from harness.workloads.stalled import StalledScan

PAGED = "SELECT o_comment FROM orders WHERE o_orderkey < 20000"
BRISK = {"sweep_seconds": 1, "retention_seconds": 2}


def stored(s3, cluster: Cluster, prefix: str) -> list[str]:
    return [path for path in s3.objects(cluster.store) if path.startswith(prefix)]


def run(client: Client, sql: str = PAGED) -> str:
    """Reads no page, which may have expired by then."""
    query = client.submit(sql)["id"]
    wait_until(lambda: client.request("GET", f"/v1/queries/{query}").json().get("state") not in ("queued", "running"))
    return query


def test_the_audit_log_does_not_wait_for_the_pages(new_cluster, tpch, s3, proxy):
    cluster = new_cluster(tpch, store=s3.new_url(), env=proxy.env, worker_env=s3.env, coordinator=BRISK).start(1, 1)
    # Whatever lists or deletes them waits.
    proxy.hold("pages")
    wait_until(lambda: proxy.count("held"), "a sweep of the pages to be stuck")
    query = run(cluster.client())
    wait_until(lambda: stored(s3, cluster, "audit/"), "its line", timeout=12)
    wait_until(lambda: cluster.client().request("GET", f"/v1/queries/{query}").status == 410, "its expiry", timeout=12)


def test_a_peer_sweeps_for_a_coordinator_that_the_store_refuses(new_cluster, tpch, s3, proxy):
    cluster = new_cluster(tpch, store=s3.new_url(), env=proxy.env, worker_env=s3.env, coordinator=BRISK)
    cluster.add_coordinator(stable=True)
    cluster.env["coordinator"] = s3.env
    sound = cluster.add_coordinator()
    cluster.start(0, 1)
    proxy.set(refuse=True)
    run(Client([sound.url]))
    wait_until(lambda: stored(s3, cluster, "audit/") and not stored(s3, cluster, "pages/"), "the sweeps", timeout=60)


def test_a_query_that_cannot_be_swept_holds_up_no_other(new_cluster, tpch):
    cluster = new_cluster(tpch, coordinator=BRISK).start(1, 1)
    (cluster.folder / "ledger" / "ended").mkdir()
    for number in range(50):
        (cluster.folder / "ledger" / "ended" / f"0-{number}").write_bytes(b"\xff")
        (page := cluster.folder / "store" / "pages" / f"0-{number}" / "s0-t0-e1-a0").parent.mkdir(parents=True)
        page.write_text("a page")
    query = run(cluster.client())
    wait_until(lambda: not (cluster.folder / "store" / "pages" / query).exists(), "its pages to go", timeout=60)


def test_files_that_lost_go_though_their_query_expired_before_any_sweep_got_there(new_cluster, tpch, tmp_path):
    warehouse = {"catalog": f"w=warehouse:{tmp_path / 'w'}"}
    cluster = new_cluster(tpch, coordinator={"sweep_seconds": 3600})
    writer = cluster.add_coordinator(**warehouse)
    query = cluster.start(0, 1).client().query("CREATE TABLE w.default.t AS SELECT * FROM holdfast.default.nation").id
    wait_until((cluster.folder / "ledger" / "ended" / query).exists, "it to be retired")
    wait_until(lambda: not (cluster.folder / "ledger" / "live" / query).exists(), "it to be retired")
    writer.kill()
    [winner] = (tmp_path / "w").rglob("*.parquet")
    (loser := winner.with_name("s9-t9-e1-a9_0.parquet")).write_text("rows")

    # This one lets it expire, and has no way to its files.
    cluster.add_coordinator(**BRISK)
    wait_until(lambda: cluster.client().request("GET", f"/v1/queries/{query}").status == 410, "its expiry")
    cluster.coordinators[0].kill()
    cluster.add_coordinator(**BRISK, **warehouse)
    wait_until(lambda: not loser.exists(), "the file to go", timeout=60)
    left = [cluster.folder / "ledger" / "verdict", cluster.folder / "store" / "writes" / query]
    wait_until(lambda: not any(matches(folder, "*") for folder in left), "its verdict and note to go")
    assert winner.exists()


def test_files_that_lost_go_though_the_notes_of_writes_cannot_be_listed(new_cluster, s3, tmp_path):
    with Gateway(s3.endpoint) as gateway:
        settings = {"sweep_seconds": 1, "catalog": f"w=warehouse:{tmp_path / 'w'}"}
        cluster = new_cluster(None, store=s3.new_url(), env=s3_env(gateway.url), coordinator=settings).start(1, 1)
        denial = Answer(403, b"<Error><Code>AccessDenied</Code></Error>")
        gateway.on(r"^GET \S*prefix=\S*(/|%2F)writes", lambda _: denial, ALWAYS)
        cluster.client().query("CREATE TABLE w.default.t AS SELECT 1 AS n")
        [winner] = (tmp_path / "w").rglob("*.parquet")
        (loser := winner.with_name("s9-t9-e1-a9_0.parquet")).write_text("rows")
        wait_until(lambda: not loser.exists(), "the file to go")
    assert winner.exists()


def test_a_result_expires_though_the_store_is_too_full_to_retire_its_query(new_cluster, tpch, s3, proxy):
    cluster = new_cluster(tpch, store=s3.new_url(), env=proxy.env, worker_env=s3.env, coordinator=BRISK).start(1, 1)
    proxy.set(full=True)
    query = run(cluster.client(), f"{PAGED} -- {secrets.token_hex(4000)}")
    wait_until(lambda: not stored(s3, cluster, "pages/"), "its pages to go", timeout=60)
    assert cluster.client().request("GET", f"/v1/queries/{query}").status == 410


def test_garbage_goes_though_the_store_cannot_delete_a_thousand_objects_in_time(new_cluster, tables, s3):
    def delete(request: Request) -> Answer | None:
        return request.forward() if request.body.count(b"<Key>") <= 100 else None

    with Gateway(s3.endpoint) as gateway:
        cluster = new_cluster(tables, store=s3.new_url(), env=s3_env(gateway.url))
        first = cluster.add_coordinator()
        query = cluster.start(0, 1).client().query("SELECT 1").id
        first.kill()
        for task in range(250):
            key = f"{cluster.store.split('/', 3)[3]}/outputs/{query}/s9-t{task}-e1-a9"
            s3.client.put_object(Bucket=BUCKET, Key=key, Body=b"rows")
        gateway.on(r"^POST \S*\?delete", delete, ALWAYS)
        cluster.add_coordinator()
        wait_until(lambda: not stored(s3, cluster, "outputs/"), "the outputs to go", timeout=60)


def test_a_sweep_that_cannot_delete_reads_no_bundle_again(new_cluster, tpch_on_s3, services, s3, proxy, history):
    def refusals() -> int:
        return sum(it.method == "POST" and b".bundle" in it.body for it in list(gateway.seen))

    def reads() -> int:
        is_read = re.compile(rf"GET \S*/({'|'.join(bundles)})\b").match
        return sum(bool(is_read(str(it))) for it in list(gateway.seen))

    with Gateway(s3.endpoint) as gateway:
        gateway.on(r"^POST \S*\?delete", lambda _: Answer(403, b"<Error><Code>AccessDenied</Code></Error>"), ALWAYS)
        cluster = new_cluster(tpch_on_s3, **services | {"env": s3_env(gateway.url)}, worker_env=proxy.env)
        settings = {"inline_result_bytes": 0, "sweep_seconds": 1}
        scan = StalledScan(cluster, s3, proxy, history, "adaptive", settings, write_behind_after_ms=200)
        scan.wait_until_saved()
        bundles = scan.saved_objects()
        proxy.hold("/pages/")
        wait_until(lambda: refusals() >= 3, "the scan to be released", timeout=120)
        before, refused = reads(), refusals()
        wait_until(lambda: refusals() >= refused + 4, "more sweeps")
        assert reads() == before > 0


def test_a_late_output_goes_though_the_store_lists_many_empty_folders(new_cluster, tpch):
    def plant(query: str) -> Path:
        (outputs / query).mkdir(exist_ok=True)
        (late := outputs / query / "s9-t9-e1-a9").write_bytes(b"late")
        return late

    cluster = new_cluster(tpch, coordinator={"sweep_seconds": 1}).start(1, 1)
    client, outputs = cluster.client(), cluster.folder / "store" / "outputs"
    ended = [client.query("SELECT 1").id for _ in range(20)]
    for query in ended + [secrets.token_hex() for _ in range(3000)]:
        (outputs / query).mkdir(parents=True, exist_ok=True)
    # The sweep that finds the second began after all those were made, and has ended when the third is found.
    for _ in range(3):
        control = plant(client.query("SELECT 1").id)
        wait_until(lambda control=control: not control.exists(), "a sweep")

    # Were they only revisited in turn, it would take 95 s.
    planted = [plant(query) for query in ended]
    wait_until(lambda: not any(path.exists() for path in planted), "them to go", timeout=30)
