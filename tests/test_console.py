"""The console, in a real browser."""

import csv
import json
import re
from collections.abc import Iterator

import pytest
from playwright.sync_api import Locator, Page, expect

from harness import wait_until
from harness.browser import browser_page
from harness.cluster import DISTRIBUTE
from harness.cluster.security import Security

SLOW = """
    SELECT l_partkey % 7, max(md5(rpad(l_comment, CAST(300 * length(l_comment) AS integer), l_comment)))
    FROM lineitem GROUP BY 1"""
ENDLESS = "SELECT max(md5(to_utf8(a.l_comment || b.l_comment))) FROM lineitem a, lineitem b"


@pytest.fixture
def page() -> Iterator[Page]:
    """Also fails the test on a request to another machine."""
    with browser_page() as page:
        elsewhere = []
        page.on("request", lambda request: "://127.0.0.1:" in request.url or elsewhere.append(request.url))
        yield page
    assert elsewhere == []


def run(page: Page, sql: str) -> None:
    page.get_by_label("SQL").fill(sql)
    page.get_by_role("button", name="Run").click()


def figure(page: Page, label: str) -> Locator:
    return page.locator(".figure", has_text=re.compile(f"^{label}"))


def test_the_first_page_tells_a_saturated_fleet_from_an_idle_one_and_keeps_its_reclaims(page, new_cluster, tpch):
    prices = {"price_per_core_hour": 3600, "price_per_core_hour_on_demand": 4 * 3600}
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE | prices, worker={"cores": 1}).start(coordinators=2, workers=3)
    client, (owner, other) = cluster.client(), cluster.coordinators
    page.goto(other.url)
    busy = figure(page, "Busy slots")
    expect(busy).to_contain_text("0 of 3;")

    # The fleet's load shows on a coordinator that owns none of it.
    for number in range(6):
        assert client.request("PUT", f"/v1/queries/q{number}", {"sql": ENDLESS}, url=owner.url).status == 201
    expect(busy).to_contain_text("saturated: 3 of 3")
    expect(figure(page, "Queue")).to_contain_text(re.compile(r"[1-9]\d* tasks? waiting"))
    drained, killed, _ = cluster.workers
    drained.notice(2)
    killed.kill()
    expect(figure(page, "Reclaims")).to_contain_text(re.compile(r"1 notice[12] loss"))
    for number in range(6):
        client.request("DELETE", f"/v1/queries/q{number}")
    expect(busy).to_contain_text("0 of 1;")

    body = {"sql": "SELECT count(*) FROM lineitem", "class": "dashboard"}
    assert client.request("PUT", "/v1/queries/tile", body, url=other.url).status == 201
    elapsed_ms = client.wait_for("tile", lambda status: status["state"] == "complete")["elapsed_ms"]
    page.get_by_role("link", name="Day").click()
    expect(page.get_by_role("img", name="Slots")).to_contain_text("24 h ago")
    expect(figure(page, "Dashboards' p95")).to_contain_text(re.compile(r"\d m?sad hoc –; this coordinator's only"))
    expect(page.locator("[data-series=Notices] .bars")).to_be_visible()

    def total_after(seconds: float) -> dict:
        def probe() -> dict | None:
            total = json.loads(client.request("GET", "/v1/cluster/trends", url=other.url).body)["periods"][2]["total"]
            return total if total["observed_seconds"] > seconds else None

        return wait_until(probe, "a later sample")

    total = total_after(0)
    assert elapsed_ms <= total["dashboard"]["p95_ms"] <= max(1, 1.05 * elapsed_ms)
    assert 0 < total["cost"] < 3 * total["observed_seconds"]
    assert total["cost_on_demand"] == pytest.approx(4 * total["cost"])

    # From now on the fleet is one core, which costs 1 a second.
    for worker in drained, killed:
        cluster.wait_until_gone(worker)
    first = total_after(total_after(0)["observed_seconds"])
    last = total_after(first["observed_seconds"])
    assert last["cost"] - first["cost"] == pytest.approx(last["observed_seconds"] - first["observed_seconds"])


def test_the_editor_pages_through_a_result_and_downloads_all_of_it(page, new_cluster, tpch, tpch_oracle):
    page.goto(new_cluster(tpch).start().urls()[0] + "/#/editor")
    run(page, "SELECT o_order FROM orders")
    expect(page.get_by_role("alert")).to_contain_text("COLUMN_NOT_FOUND")

    sql = """SELECT o_orderkey + 9007199254740992, o_comment || ',"<img src=x onerror=alert(1)>', o_totalprice
             FROM orders ORDER BY o_orderkey LIMIT 2500"""
    expected = [[str(value) for value in row] for row in tpch_oracle.rows(sql)]
    run(page, sql)
    first_row = page.locator(".grid tbody tr").first.locator("td")
    expect(first_row).to_have_text(expected[0])
    page.get_by_role("button", name="Next").click()
    expect(first_row).to_have_text(expected[1000])
    with page.expect_download() as download:
        page.get_by_role("button", name="Download CSV").click()
    with open(download.value.path(), newline="") as file:
        assert list(csv.reader(file))[1:] == expected
    assert page.locator("main img").count() == 0


def test_the_editor_cancels(page, new_cluster, tpch):
    page.goto(new_cluster(tpch).start(workers=0).urls()[0] + "/#/editor")
    run(page, SLOW)
    page.get_by_role("button", name="Cancel").click()
    expect(page.locator(".badge")).to_have_text("cancelled")


def test_a_query_shows_its_churn_on_a_coordinator_that_never_saw_it(page, new_cluster, tpch):
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE, worker={"cores": 1}).start(coordinators=2, workers=4)
    client = cluster.client()
    status = client.submit(SLOW, id="survivor")
    client.wait_for("survivor", lambda status: status["stats"]["tasks_finished"] > 0)
    cluster.node(status["owner"]).kill()
    done = client.wait_for("survivor", lambda status: status["stats"]["takeovers"])["stats"]["tasks_finished"]
    client.wait_for("survivor", lambda s: s["stats"]["tasks_finished"] > done + 8 and len(s["stats"]["workers"]) == 4)
    drained, killed, *_ = cluster.workers
    drained.notice(30)
    killed.kill()
    client.result("survivor")
    stages = client.profile("survivor").stages
    [last_witness], newcomer = cluster.coordinators, cluster.add_coordinator()
    last_witness.kill()

    page.goto(newcomer.url + "/#/queries")
    expect(page.locator("td.churn")).to_have_text(re.compile(r"\d+ re-runs?, 1 takeover"))
    page.get_by_role("link", name="SELECT l_partkey").click()
    expect(page.locator(".graph .stage")).to_have_count(len(stages))
    expect(page.locator(".graph .edge")).to_have_count(sum(len(stage["inputs"]) for stage in stages))
    timeline = page.locator(".timeline")
    expect(timeline.locator(".milestone")).to_have_text(f"takeover by {last_witness.id}")
    expect(timeline.locator(".worker", has_text=drained.id).locator(".sign.notice")).to_be_visible()
    expect(timeline.locator(".worker", has_text=killed.id).locator(".suspected, .lost").first).to_be_visible()
    expect(timeline.locator(".attempt.rerun").first).to_be_visible()
    expect(page.locator(".figure.churn", has_text="Churn cost")).to_be_visible()
    expect(figure(page, "Cost").first.locator("b")).to_have_text(re.compile(r"0\.0*[1-9]"))
    expect(page.get_by_text("Before its present owner took over")).to_be_visible()


def test_a_query_shows_the_rows_time_and_memory_of_its_operators(page, new_cluster, tpch, tpch_oracle):
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE).start()
    sql = """SELECT o_comment, max(levenshtein_distance(o_comment, c_comment))
             FROM orders JOIN customer ON o_custkey = c_custkey GROUP BY 1 ORDER BY 2, 1 LIMIT 5"""
    cluster.client().query(sql, id="joined")
    cluster.client().wait_ended("joined")

    page.goto(cluster.urls()[0] + "/#/queries/joined")

    def cells(operator: str) -> Locator:
        return page.locator(".operators tr", has=page.get_by_role("cell", name=operator, exact=True)).locator("td")

    [(groups,)] = tpch_oracle.rows("SELECT count(DISTINCT o_comment) FROM orders")
    expect(cells("Scan customer").nth(2)).to_have_text("15,000")
    expect(cells("JoinProbe").nth(2)).to_have_text("150,000")
    expect(cells("Aggregate").nth(2)).to_have_text(f"{groups:,}")
    expect(cells("Aggregate").nth(5)).to_have_text(re.compile(r"[\d.]+ [KM]iB"))
    # The function's time is put down to the operator that calls it, and not to those that wait for its rows.
    operators = [operator for stage in cluster.client().profile("joined").stages for operator in stage["operators"]]
    assert max(operators, key=lambda operator: operator["time_us"])["name"] in ("Projection", "PartialAggregate")


def test_the_fleet_is_shown_by_pool_and_follows_changes(page, new_cluster, tpch):
    cluster = new_cluster(tpch, worker={"pool": "east"}).start(workers=2)
    page.goto(cluster.urls()[0] + "/#/fleet")
    worker = cluster.add_worker(pool="west")
    west = page.locator(".card", has_text="Pool west")
    expect(west).to_contain_text("1 active")
    worker.notice(30)
    expect(west).to_contain_text("1 gone")
    expect(page.locator(".card", has_text="Pool east")).to_contain_text("2 active")


def test_with_users_it_asks_for_a_token_and_shows_only_that_users_queries(page, new_cluster, tpch, tmp_path):
    security = Security(tmp_path / "security")
    cluster = new_cluster(tpch, **security.cluster_options()).start(**security.client_options())
    for user in ("ann", "bob"):
        cluster.client(**security.client_options(user)).query(f"SELECT '{user}'", id=user)

    page.goto(cluster.urls()[0])
    page.get_by_label("Token").fill("guess")
    page.keyboard.press("Enter")
    expect(page.get_by_text("belongs to no user")).to_be_visible()
    page.get_by_label("Token").fill(security.tokens["ann"])
    page.keyboard.press("Enter")
    expect(figure(page, "Busy slots")).to_be_visible()
    trends = cluster.client(**security.client_options("ann")).request("GET", "/v1/cluster/trends")
    assert trends.status == 200 and b"bob" not in trends.body
    page.get_by_role("link", name="Queries").click()
    expect(page.locator("td.sql")).to_have_text(["SELECT 'ann'"])
    page.goto(cluster.urls()[0] + "/#/queries/bob")
    expect(page.get_by_role("alert")).to_contain_text("NOT_FOUND")
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()


def test_the_fleet_says_why_a_worker_is_set_aside_and_what_all_share(page, new_cluster, tpch_on_s3, services, proxy):
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env).start(workers=1)
    proxy.set(refuse=True)
    refused = cluster.add_worker()
    cluster.client().submit("SELECT max(l_comment) FROM lineitem")

    page.goto(cluster.urls()[0] + "/#/fleet")

    page.get_by_role("row").filter(has_text=refused.id).filter(has_text="403").wait_for()
    page.get_by_text("None is set aside for it").wait_for()
    page.get_by_role("link", name="Overview").click()
    expect(figure(page, "Store")).to_contain_text("Failing")


def test_the_history_is_searched_by_text_user_and_time(page, new_cluster, tpch):
    cluster = new_cluster(tpch, coordinator={"sweep_seconds": 1}).start(1, 1)
    url = cluster.coordinators[0].url
    sent = [("ann", "/* dbt */ SELECT 'O''Hare'"), ("bob", "SELECT 'O''Hare', 2"), ("bob", "SELECT <b>hare</b>")]
    for number, (user, sql) in enumerate(sent):
        headers = {"Holdfast-User": user, "Holdfast-Tags": "depots, nightly"}
        page.request.put(f"{url}/v1/queries/q{number}", data={"sql": sql}, headers=headers)
    arrived = "SELECT count(*) FROM system.runtime.history WHERE contains(tags, 'nightly')"
    wait_until(lambda: cluster.client().query(arrived).rows == [(3,)], "the history", interval=0.3)
    page.goto(f"{url}/#/history")
    statements = page.locator("td summary")

    def search(label: str, value: str) -> None:
        page.get_by_label(label).fill(value)
        page.get_by_role("button", name="Search").click()

    search("Text or id", "HARE")
    expect(statements).to_have_text([sent[2][1], sent[1][1], "SELECT 'O''Hare'"])
    statements.first.click()
    expect(page.locator("tbody tr").first).to_contain_text(re.compile(r"refused.*line 1.*bob.*depots, nightly", re.S))
    search("Text or id", "o''hare")
    expect(statements).to_have_count(2)
    search("User", "bob")
    expect(statements).to_have_text([sent[1][1]])
    search("Until", "2020-01-01T00:00")
    expect(page.get_by_text("0 statements found")).to_be_visible()
