"""The largest query, over many copies of TPC-H's `lineitem` and `orders`, and the store's ceiling beside it."""

import json
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Sequence
from typing import Any

from ..cold import ceiling, largest
from .machine import Machine
from .processes import OPENER

ENDED = ("complete", "failed", "cancelled")
# Each copy has orders and customers of its own, so each of `wide`'s sums grows with the number of copies.
# The offset is a multiple of 64, which leaves a customer in the same row of the answer.
_OFFSET = "copy * 4294967296"
_LINEITEM = f"""l_orderkey + {_OFFSET} AS l_orderkey, l_partkey, l_suppkey, l_linenumber, l_extendedprice, l_shipdate,
    l_shipinstruct, l_shipmode, l_comment FROM big_lineitem"""
_ORDERS = (
    f"o_orderkey + {_OFFSET} AS o_orderkey, o_custkey + {_OFFSET} AS o_custkey, o_clerk, o_comment FROM big_orders"
)


def text(scans: Sequence[int], copies: int) -> str:
    tables = (f"(SELECT {table} WHERE copy <= {copies}) c" for table in (_LINEITEM, _ORDERS))
    return largest.text([largest.Round(count) for count in scans], *tables)


def answer(scans: Sequence[int], copies: int, wide: Sequence[Sequence[Any]]) -> list[tuple[Any, ...]]:
    """From the rows of `wide` over one copy."""
    scaled = [(bucket, *(copies * value for value in sums)) for bucket, *sums in wide]
    return largest.answer([largest.Round(count) for count in scans], scaled)


class LargestQuery:
    """One run of it. Every machine knows its id, and so can tell when it has ended."""

    def __init__(self, machine: Machine, phase: str, start_at: float) -> None:
        self._machine, self._phase, self._start_at = machine, phase, start_at
        self._url = f"{machine.stable_url}/v1/queries/{int(start_at * 1000)}-{phase}"

    def wait(self, until: float) -> None:
        while time.time() < until and self._ask().get("state") not in ENDED:
            time.sleep(3)

    def run(self, scans: list[int], copies: int, workers: int, until: float) -> None:
        """Records its progress each second, and then its answer. It is cancelled at `until`."""
        results, scale = self._machine.layout.results, float((self._machine.kit / "scale").read_text())
        run = {"phase": self._phase, "start_at": self._start_at, "scans": scans, "copies": copies, "scale": scale}
        time.sleep(max(self._start_at - time.time(), 0))
        while "state" not in (status := self._ask("PUT", body={"sql": text(scans, copies), "class": "adhoc"})):
            if time.time() > until or status.get("error", {}).get("retryable") is False:
                raise SystemExit(f"the query was not accepted: {status}")
            time.sleep(1)
        stages: dict[int, dict[str, Any]] = {}
        with open(results / f"largest-{self._phase}.jsonl", "w", buffering=1) as out:
            while status.get("state") not in ENDED:
                time.sleep(1 - time.time() % 1)
                status, now = self._ask("DELETE" if time.time() > until else "GET"), time.time()
                # While the owner does not answer, it has no stages.
                if (profile := self._ask(path="/profile")).get("stages"):
                    stages |= {stage["id"]: stage for stage in profile["stages"] if stage["tasks_finished"]}
                    # It has only the attempts of the present owner, so each owner's last is kept.
                    owner = profile["stats"]["takeovers"] if status.get("state") not in ENDED else "end"
                    (results / f"profile-{self._phase}-{owner}.json").write_text(json.dumps(profile))
                    print(json.dumps({"time": now} | _progress(profile), separators=(",", ":")), file=out)
            run |= {"workers": workers, "time": now, "status": status, "stages": list(stages.values())}
            print(json.dumps(run | {"rows": self._rows() if status["state"] == "complete" else None}), file=out)
        print(f"{self._phase}: {status['state']} after {now - self._start_at:.0f} s", status.get("error") or "")

    def _rows(self) -> list[list[Any]]:
        pages: list[dict[str, Any]] = []
        for _ in range(100):
            if "rows" in (page := self._ask(path=f"/pages/{len(pages)}")):
                pages.append(page)
            if page.get("last"):
                break
        return [row for page in pages for row in page["rows"]]

    def _ask(self, method: str = "GET", path: str = "", body: object = None) -> dict[str, Any]:
        """The answer's body, which is empty if there was no answer."""
        request = urllib.request.Request(self._url + path, json.dumps(body).encode() if body else None, method=method)
        try:
            with OPENER.open(request, timeout=10) as reply:
                return json.loads(reply.read() or "{}")
        except urllib.error.HTTPError as refusal:
            return json.loads(refusal.read() or "{}")
        except OSError:
            return {}


def _progress(profile: dict[str, Any]) -> dict[str, Any]:
    """In `running`, an `r` after the stage's number marks reruns. `oldest` shows what a standstill waits for."""
    running = sorted((it for it in profile["attempts"] if it["end"] == "running"), key=lambda it: it["started_ms"])
    return {
        "stats": profile["stats"],
        "finished": {stage["id"]: stage["tasks_finished"] for stage in profile["stages"]},
        "running": Counter(f"{it['id']['task']['stage']}{'r' * it['rerun']}" for it in running),
        "oldest": [[it["id"]["task"], it["worker"], it["ended_ms"] - it["started_ms"]] for it in running[:4]],
    }


def measure_ceiling(machine: Machine, name: str, start_at: float) -> None:
    tables = machine.kit / "tables"
    files = tables.glob("*/*.parquet")
    objects = [(f"{machine.store_url}/tables/t/{file.relative_to(tables)}", file.stat().st_size) for file in files]
    line = {"name": name, "time": start_at, "rates": ceiling.rates(objects, start_at)}
    with open(machine.layout.results / f"ceiling-{machine.name}.jsonl", "a") as out:
        print(json.dumps(line), file=out)
