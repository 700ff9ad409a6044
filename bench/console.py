"""How quick the console is on a large fleet after a day's queries, in a real browser."""

import itertools
import json
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from playwright.sync_api import Browser, Page, sync_playwright

from harness import Client, paths, tpc
from harness.cluster import DISTRIBUTE

from . import engines
from .figures import publish, table
from .options import Commands, Options, add_command, add_node_options, add_service_options, with_settings
from .site import open_site

SENDERS, LOADS, WATCH_SECONDS = 8, 3, 6
# The most attempts and marks that a profile holds.
MOST_ATTEMPTS, MOST_MARKS = 6000, 2000
# Each page's address, what shows that it is drawn, and the request that it repeats.
PAGES = {
    "overview": ("overview/day", ".charts svg", "cluster/trends"),
    "queries": ("queries", "td.sql", "queries?limit=200"),
    "query": ("queries/wide", ".operators td", "queries/wide/profile"),
    "fleet": ("fleet", ".tiles i", "cluster"),
}


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "console", run_console)
    parser.add_argument("--queries", type=int, default=38_000, help="in the ledger's history")
    parser.add_argument("--shown-workers", type=int, default=2500, help="copies of the real ones, for the browser")
    add_node_options(parser, workers=4)
    add_service_options(parser, ledger="etcd")


def run_console(options: Options) -> bool:
    """Each page of the console, after 38,000 queries, with answers that are blown up to 2,500 workers."""
    options = with_settings(options, **DISTRIBUTE)
    with (
        open_site(options, tpc.scattered_tables("tpch", 0.1)) as site,
        engines.start("holdfast", options, site) as fleet,
    ):
        client = fleet.client
        with ThreadPoolExecutor(SENDERS) as pool:
            list(pool.map(lambda n: client.query(f"SELECT {n}", query_class="dashboard").id, range(options.queries)))
        client.query(tpc.queries("tpch")["q21"], id="wide")
        with sync_playwright() as playwright:
            browser = playwright.chromium.launch(executable_path=paths.tool("chromium"))
            rows = [_measure(browser, client, fleet.cluster.urls()[0], name, options) for name in PAGES]
    header = ["page", "drawn after ms", "then browser ms a second", "request ms", "request kB"]
    publish(
        options.out, [f"{options.shown_workers} workers shown, {options.queries} queries", table(header, rows)], rows
    )
    return True


def _blow_up(page: Page, client: Client, workers: int) -> None:
    """The fleet gets so many workers, and the query's profile as much as one can hold, spread over them."""
    cluster, profile = (client.request("GET", f"/v1/{path}").json() for path in ("cluster", "queries/wide/profile"))
    ids = [f"w-{number:012x}" for number in range(workers)]
    worker = next(node for node in cluster["nodes"] if node["role"] == "worker")
    states = itertools.cycle(["active"] * 47 + ["draining", "draining", "gone"])
    cluster["nodes"] += [
        worker | {"id": id, "pool": f"spot-{n % 8}", "state": next(states)} for n, id in enumerate(ids)
    ]
    attempts, marks = itertools.cycle(profile["attempts"]), profile["marks"]
    profile["attempts"] = [next(attempts) | {"worker": ids[n % workers]} for n in range(MOST_ATTEMPTS)]
    marks += [{"at_ms": next(attempts)["ended_ms"], "kind": "notice", "node": id} for id in ids[:MOST_MARKS]]

    def answer(path: str, body: str) -> None:
        page.route(f"**/v1/{path}", lambda route: route.fulfill(body=body))

    answer("cluster", json.dumps(cluster))
    answer("queries/wide/profile", json.dumps(profile))


def _measure(browser: Browser, client: Client, url: str, name: str, options: Options) -> list:
    (address, drawn, path), loads, requests = PAGES[name], [], []
    for load in range(LOADS):
        began = time.perf_counter()
        body = client.request("GET", f"/v1/{path}").body
        requests.append(time.perf_counter() - began)
        page = browser.new_page(viewport={"width": 1400, "height": 900})
        _blow_up(page, client, options.shown_workers)
        began = time.perf_counter()
        page.goto(f"{url}/#/{address}")
        page.locator(drawn).first.wait_for()
        loads.append(time.perf_counter() - began)
        if load < LOADS - 1:
            page.close()
    tools = page.context.new_cdp_session(page)
    tools.send("Performance.enable")

    def busy_seconds() -> float:
        return next(
            it["value"] for it in tools.send("Performance.getMetrics")["metrics"] if it["name"] == "TaskDuration"
        )

    before = busy_seconds()
    page.wait_for_timeout(1000 * WATCH_SECONDS)
    busy = (busy_seconds() - before) / WATCH_SECONDS
    options.out.mkdir(parents=True, exist_ok=True)
    page.screenshot(path=options.out / f"{name}.png", full_page=True)
    page.close()
    milliseconds = (round(1000 * it) for it in (statistics.median(loads), busy, statistics.median(requests)))
    return [name, *milliseconds, len(body) // 1000]
