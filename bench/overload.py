"""Too much work: one user's endless queries, or five times what the cores or the store can do."""

import math
import random
import statistics
import threading
import time
import uuid
from collections.abc import Callable
from dataclasses import asdict, dataclass

from matplotlib.figure import Figure

from harness import Client, tpc
from harness.cluster.security import Security

from . import engines
from .cores import Cores
from .figures import percentile, publish, table
from .options import Commands, Options, add_command, add_node_options, add_service_options, names
from .site import Site, open_site

SHORT = "SELECT l_shipmode, count(*), sum(l_quantity) FROM lineitem WHERE l_suppkey <> {} GROUP BY 1"
ENDLESS = """SELECT sum(a.l_tax * b.l_tax) FROM lineitem a JOIN lineitem b ON a.l_linestatus = b.l_linestatus
    WHERE a.l_suppkey <> {}"""
HEAVY = {
    "cpu": """SELECT sum(levenshtein_distance(rpad(l_comment, 50, 'a'), rpad(l_comment, 50, 'b'))) FROM lineitem
        WHERE l_suppkey <> {}""",
    "store": "SELECT l_orderkey, l_partkey, l_extendedprice FROM lineitem WHERE l_quantity < 13 AND l_suppkey <> {}",
}
TILE = """SELECT sum(levenshtein_distance(rpad(l_comment, 50, 'a'), rpad(l_comment, 50, 'b'))) FROM lineitem
    WHERE l_linenumber = 5 AND l_suppkey <> {}"""
PHASE_SECONDS = 20
BURST_QUERIES, BURST_SECONDS = 1200, 10


@dataclass
class Sent:
    at: float
    seconds: float = math.inf
    retry_after: float | None = None
    error: str | None = None
    cpu_seconds: float = 0

    @property
    def ended(self) -> float:
        return self.at + self.seconds


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "overload", run_overload)
    add = parser.add_argument
    add(
        "--cases",
        type=names,
        default="endless-adhoc,endless-dashboard,cpu,store,burst",
        help="each is a run of its own",
    )
    add("--store-rate", type=float, default=4, help="MB/s, in the case where the store is the limit")
    add("--flood-seconds", type=float, default=60, help="at five times the capacity")
    add("--after-seconds", type=float, default=180, help="at half of it")
    add("--query-class", default="dashboard", help="of the flood")
    add_node_options(parser, workers=2, coordinators=2)
    add_service_options(parser, store="s3")


def run_overload(options: Options) -> bool:
    """Short queries beside 50 endless ones; a minute at five times the capacity of the cores or the store; a burst."""
    report, data = [Cores(options.workers, options.worker_cores).describe()], {}
    with open_site(options, tpc.tables("tpch", 0.1)) as site:
        for case in options.cases:
            site.proxy.set()
            with engines.FLEETS["holdfast"](options, site) as fleet:
                security = Security(fleet.cluster.folder / "security")
                admin = security.protect(fleet.cluster)
                for slot in engines.slots(fleet, options):
                    fleet.start_node(*slot)
                fleet.cluster.wait_ready(**admin)
                ann, bob = (fleet.cluster.client(patience=900, **security.client_options(it)) for it in ("ann", "bob"))
                if case in HEAVY:
                    sent, figures = _flood(case, ann, options, site)
                elif case == "burst":
                    sent, figures = _burst(ann)
                else:
                    sent, figures = _beside_endless(case.removeprefix("endless-"), ann, bob)
            report += [case, table(list(figures), [[f"{value:.4g}" for value in figures.values()]])]
            print(*report[-2:], sep="\n")
            data[case] = [asdict(it) for it in sent]
            _plot(case, sent, options)
    publish(options.out, report, data)
    return not any(it["error"] for sent in data.values() for it in sent)


def _play(times: list[float], ask: Callable[[Sent], None], grace: float = 120) -> list[Sent]:
    start, sent, threads = time.monotonic(), [Sent(at) for at in times], []

    def pursue(it: Sent) -> None:
        try:
            ask(it)
        except Exception as error:
            it.error = str(error)[:300]
        if it.error is None and it.retry_after is None:
            it.seconds = time.monotonic() - start - it.at

    for it in sent:
        time.sleep(max(start + it.at - time.monotonic(), 0))
        threads.append(threading.Thread(target=pursue, args=(it,), daemon=True))
        threads[-1].start()
    deadline = time.monotonic() + grace
    for thread in threads:
        thread.join(max(deadline - time.monotonic(), 0))
    return sent


def _asker(client: Client, sql: str, query_class: str, notes_cpu: bool = False) -> Callable[[Sent], None]:
    """A query that is refused is not sent again, so the offered load stays what it is meant to be."""

    def ask(it: Sent) -> None:
        query, body = uuid.uuid4().hex, {"sql": sql.format(random.randrange(1000)), "class": query_class}
        response = client.request("PUT", f"/v1/queries/{query}", body)
        if response.status == 429:
            it.retry_after = float(response.headers["Retry-After"])
        else:
            client.result(query)
            it.cpu_seconds = client.status(query)["stats"]["cpu_ms"] / 1000 if notes_cpu else 0

    return ask


def _beside_endless(query_class: str, ann: Client, bob: Client) -> tuple[list[Sent], dict[str, float]]:
    ask = _asker(bob, SHORT, query_class)
    _play([0.1 * n for n in range(10)], ask)
    flood = [lambda n=n: ann.submit(ENDLESS.format(n), query_class=query_class) for n in range(50)]
    threading.Timer(PHASE_SECONDS, lambda: [submit() for submit in flood]).start()
    sent = _play([0.2 * n for n in range(3 * PHASE_SECONDS * 5)], ask)
    phases = ([it.seconds for it in sent if it.at // PHASE_SECONDS == phase] for phase in range(3))
    quiet, first, then = (percentile(phase, 0.95) for phase in phases)
    return sent, {"quiet p95 s": quiet, "first 20 s / quiet": first / quiet, "next 20 s / quiet": then / quiet}


def _burst(client: Client) -> tuple[list[Sent], dict[str, float]]:
    """The hourly burst, of tiles so heavy that its backlog is beyond the limit at which a flood is refused."""
    ask = _asker(client, TILE, "dashboard")
    _play([0.5 * n for n in range(20)], ask)
    sent = _play([BURST_SECONDS * n / BURST_QUERIES for n in range(BURST_QUERIES)], ask, grace=300)
    taken = [it for it in sent if it.retry_after is None]
    return sent, {
        "sent": len(sent),
        "refused": len(sent) - len(taken),
        "failed or unfinished": sum(math.isinf(it.seconds) for it in taken),
        "backlog done at s": max(it.ended for it in taken),
    }


def _flood(case: str, client: Client, options: Options, site: Site) -> tuple[list[Sent], dict[str, float]]:
    ask = _asker(client, HEAVY[case], options.query_class, notes_cpu=case == "cpu")
    _play([0] * 8, ask)
    site.proxy.set(bytes_per_s=options.store_rate * 1e6 if case == "store" else 0)
    trial, cores = _play([0] * 12, ask), options.workers * options.worker_cores

    def capacity_of_cores(queries: list[Sent]) -> float:
        """A batch that is timed leaves cores idle at its end, and would make any engine look good."""
        return cores / statistics.mean(it.cpu_seconds for it in queries if it.cpu_seconds)

    capacity = capacity_of_cores(trial) if case == "cpu" else len(trial) / max(it.seconds for it in trial)
    flood, end = options.flood_seconds, options.flood_seconds + options.after_seconds
    times = [n / (5 * capacity) for n in range(round(5 * capacity * flood))]
    times += [flood + 2 * n / capacity for n in range(round(capacity * (end - flood) / 2))]
    sent = _play(times, ask)
    taken = [it for it in sent if it.retry_after is None]
    capacity = capacity_of_cores(taken) if case == "cpu" else capacity
    # The backlog is done once no query that is over ten seconds old is unfinished.
    drained = max((it.ended for it in taken if it.seconds > 10), default=flood)
    finished = sum(it.ended <= min(drained, end) for it in taken)
    return sent, {
        "capacity /s": capacity,
        "sent": len(sent),
        "refused": len(sent) - len(taken),
        "failed or unfinished": sum(math.isinf(it.seconds) for it in taken),
        "finished in the flood, % of capacity": 100 * sum(it.ended <= flood for it in taken) / (capacity * flood),
        "with a backlog, %": 100 * finished / (capacity * min(drained, end)),
        "slowest s": max(it.seconds for it in taken),
        "backlog done at s": drained,
        "p95 after that s": percentile([it.seconds for it in taken if it.at > drained], 0.95),
        "longest Retry-After": max(it.retry_after or 0 for it in sent),
    }


def _plot(case: str, sent: list[Sent], options: Options) -> None:
    figure = Figure(figsize=(9, 5), layout="constrained")
    latency, counts = figure.subplots(2, sharex=True)
    done, refused = [it for it in sent if math.isfinite(it.seconds)], [it for it in sent if it.retry_after]
    latency.scatter([it.at for it in done], [it.seconds for it in done], s=6, label="seconds to last page")
    latency.scatter([it.at for it in refused], [it.retry_after for it in refused], s=6, label="refused: Retry-After")
    latency.set(title=case, yscale="log")
    for name, times in {"sent": [it.at for it in sent], "finished": [it.ended for it in done]}.items():
        counts.step(sorted(times), range(len(times)), label=name)
    counts.set(xlabel="seconds", ylabel="queries")
    for axes in (latency, counts):
        axes.legend(frameon=False)
    figure.savefig(options.out / f"{case}.png", dpi=90)
