"""What a coordinator does as it goes: with a notice, or for want of memory."""

import contextlib
import http.client
import socket
from pathlib import Path

import pytest

from harness import Client, Cluster, Node, wait_until
from harness.known_issues import happens

# Any process is larger than these budgets together.
TINY_BUDGETS = dict.fromkeys(["planning_memory", "live_query_memory", "log_cache_bytes", "reuse_memory"], "256KiB")


def add_coordinator_short_of_memory(cluster: Cluster, folder: Path) -> Node:
    """In a namespace of its own, the kernel seems to say that its machine has one MiB."""
    meminfo, script, binary = folder / "meminfo", folder / "on-tiny-machine", cluster.binary
    meminfo.write_text("MemTotal: 1024 kB\n")
    inside = f'mount --bind {meminfo} /proc/meminfo && exec "$0" "$@"'
    script.write_text(f"#!/bin/sh\nexec unshare --mount sh -c '{inside}' {binary} \"$@\"\n")
    script.chmod(0o755)
    cluster.binary = script
    node, cluster.binary = cluster.add_coordinator(), binary
    return node


def test_a_coordinator_with_a_long_notice_finishes_sending_a_page_and_waits_for_nothing_else(new_cluster, tables):
    [coordinator] = (cluster := new_cluster(tables).start(1, 1)).coordinators
    cluster.client().query("SELECT lpad('', 1000 + n, chr(1)) FROM UNNEST(sequence(1, 2000)) t(n)", id="q")
    with (
        contextlib.closing(http.client.HTTPConnection(coordinator.url.removeprefix("http://"))) as connection,
        socket.create_connection((connection.host, connection.port)) as unfinished,
    ):
        unfinished.sendall(b"GET /v1/he")
        connection.request("GET", "/v1/queries/q/pages/0")
        assert (length := (answer := connection.getresponse()).length) > 8_000_000, "more than the kernel holds"
        coordinator.notice(120)
        # Any connection that takes nothing for a minute is closed, with a notice or without.
        assert not happens(lambda: not coordinator.alive, 40)
        assert len(answer.read()) == length
        assert coordinator.process.wait(40) == 0


@pytest.mark.parametrize("is_short", [False, True])
def test_only_owners_that_were_short_of_memory_count_against_a_query(new_cluster, tables, tmp_path, is_short):
    """Without a worker the query stays live, while each coordinator that has taken it over is killed."""
    cluster = new_cluster(tables, coordinator={"takeover_after_ms": 60_000})
    owner = cluster.add_coordinator()
    query = cluster.client().submit("SELECT sum(value) FROM range(10)")["id"]
    states = []
    for _ in range(4):
        if is_short:
            successor = add_coordinator_short_of_memory(cluster, tmp_path)
        else:
            successor = cluster.add_coordinator(**TINY_BUDGETS)
        cluster.wait_ready()
        owner.kill()
        owner, client = successor, Client([successor.url])
        status = wait_until(
            lambda c=client, id=owner.id: ((it := c.status(query))["owner"] == id or it["error"]) and it, "a takeover"
        )
        states.append(status["error"] and (status["error"]["code"], status["error"]["retryable"]))
    assert states == [None, None, None, ("OUT_OF_MEMORY", True) if is_short else None]
    if not is_short:
        cluster.add_worker()
        assert client.result(query).rows == [(45,)]
