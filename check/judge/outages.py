"""Checkers of what clients and load balancers are told while etcd or the store is away."""

from collections.abc import Iterator

from check import extremes
from check.cluster.schedule import STALLED_STORE
from check.judge.history import History, Story, error_code
from check.plan import STABLE

# `/v1/ready` is promised to fail after 1.5 s. A coordinator has this long to notice, and to hear from its peers.
NOTICED_SECONDS = 10


def reads_wait_through_outages(story: Story) -> Iterator[str]:
    """No outage here lasts for `--stall-seconds`. One of the store may still lose a statement with its coordinator."""
    if story.template.verb or extremes.RUN_TIME in story.template.limits:
        return
    for request in story.answered("trino start", "trino next"):
        if (error := request["body"].get("error")) and error_code(error) == "LEDGER_UNAVAILABLE":
            yield f"it did not wait for etcd: {error['message']}"


def readiness_is_true(history: History) -> Iterator[str]:
    for coordinator, probes in history.probes.items():
        for probe in probes:
            code, body = probe["code"], probe["body"]
            if code and not {200: "id" in body, 503: body.get("error", {}).get("message")}.get(code):
                yield f"coordinator {coordinator} answered {code} {body}"
        if probes[-1]["code"] != 200:
            yield f"after the faults, coordinator {coordinator} is not ready: {probes[-1]['body']}"
        yield from _in_sieges(history, coordinator, probes)
    # It has no peer of its kind, so once it is ready it stays so for as long as it runs.
    ready, refusal = None, None
    for probe in history.probes.get(STABLE, ()):
        if probe["code"] == 503:
            refusal = probe
        elif probe["code"] == 200:
            if refusal and probe["body"].get("id") == ready:
                yield f"the only stable coordinator was taken out at {refusal['t0']:.0f}: {refusal['body']}"
            ready, refusal = probe["body"].get("id"), None


def _in_sieges(history: History, coordinator: int, probes: list[dict]) -> Iterator[str]:
    """The one whose store stalls is taken out, and no other."""
    for siege in history.sieges:
        if siege["kind"] == STALLED_STORE:
            wanted = 503 if siege["target"].startswith(f"engine{coordinator}/") else 200
            during = (it for it in probes if siege["t0"] + NOTICED_SECONDS < it["t0"] and it["t1"] < siege["t1"] - 1)
            if wrong := next((probe for probe in during if probe["code"] != wanted), None):
                yield f"coordinator {coordinator} answered {wrong['code']} while {siege['target']} stalled"
