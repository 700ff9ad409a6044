"""What the clients saw in each phase, and what it cost, from the files that the machines left."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from ..figures import percentile, table
from .load import Record
from .meter import PERIOD_S, ROLES

Reading = dict[str, float]


def read_lines(folder: Path, pattern: str) -> list[list[Any]]:
    """For each file. A file that was copied while it was written ends in half a line."""
    texts = (file.read_text() for file in sorted(folder.rglob(pattern)))
    return [[json.loads(line) for line in text.split("\n")[:-1]] for text in texts]


def latencies(records: Iterable[Record]) -> str:
    groups = defaultdict(list)
    for record in sorted(records, key=lambda record: record["at"]):
        groups[record["phase"], record["kind"]].append(record)
    rows = []
    for group, its in groups.items():
        seconds = [record.get("seconds", math.inf) for record in its]
        counts = [len(its), seconds.count(math.inf), sum(bool(record["errors"]) for record in its)]
        lag = percentile((record["client_lag"] for record in its), 0.99)
        rows.append([*group, *counts, *(percentile(seconds, share) for share in (0, 0.5, 0.95, 1)), lag])
    header = ["phase", "kind", "queries", "failed", "retried", "least, s", "p50", "p95", "most", "client's lag, p99"]
    return table(header, rows)


def costs(records: list[Record], meters: list[list[Reading]]) -> str:
    """Cores are means over the phase, and steal is a share of the machines' time."""
    rows = []
    for phase in dict.fromkeys(record["phase"] for record in sorted(records, key=lambda record: record["at"])):
        its = [record for record in records if record["phase"] == phase]
        start, end = min(it["at"] for it in its), max(it["at"] + it.get("seconds", 0) for it in its)
        spans = [[it for it in meter if start - PERIOD_S <= it["time"] <= end + PERIOD_S] for meter in meters]
        spans = [span for span in spans if len(span) > 1]
        rates = [_rates(span) for span in spans]
        total = sum(map(Counter, rates), Counter())
        steal = [rate["steal_s"] / sum(rate[f"{it}_s"] for it in ("user", "system", "idle", "steal")) for rate in rates]
        rows.append(
            [
                phase,
                sum(max(reading.get("worker_count", 0) for reading in span) for span in spans),
                *(float(total[f"{role}_cpu_s"]) for role in ROLES),
                float(total["user_s"] + total["system_s"]),
                f"{percentile(steal, 0.5):.0%}; {max(steal, default=0):.0%}",
                round(total["tcp_ActiveOpens"]),
                round(total["s3_run_PUT"]),
                round(total["s3_run_GET"]),
                max((round(it.get("worker_most_bytes", 0)) >> 20 for span in spans for it in span), default=0),
            ]
        )
    header = ["phase", "workers", *(f"{role}, cores" for role in ROLES), "machines, cores", "steal: median; most"]
    return table([*header, "connections/s", "PUT/s", "GET/s", "largest worker, MiB"], rows)


def _rates(span: list[Reading]) -> dict[str, float]:
    first, last = span[0], span[-1]
    return {name: (value - first.get(name, 0)) / (last["time"] - first["time"]) for name, value in last.items()}
