"""A disk is unmounted and mounted again under writes, and no node is stopped."""

import itertools
import random
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import QueryFailed, paths, wait_until
from harness.system.process import Process

TABLES = [f"w.default.t{n}" for n in range(4)]


@pytest.fixture
def inside(tmp_path):
    """Put it before a command, to run that among the test's own mounts."""
    ready = tmp_path / "ready"
    holder = Process(
        ["unshare", "--mount", "sh", "-c", f"touch {ready} && exec sleep infinity"], tmp_path / "holder.log"
    )
    holder.wait_for(ready.exists, "the namespace")
    yield f"nsenter --target {holder.pid} --mount"
    holder.kill()


def script(path: Path, command: str) -> Path:
    path.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
    path.chmod(0o755)
    return path


@pytest.mark.parametrize("name", ["warehouse", "ledger"])
def test_each_write_is_made_as_its_state_says(name, inside, new_cluster, tmp_path):
    def shell(command: str) -> None:
        subprocess.run([*inside.split(), "sh", "-c", command], check=True)

    def write(table: str) -> dict[str, bool]:
        outcomes = {}
        for n in itertools.takewhile(lambda _: not is_over, itertools.count()):
            id = f"{table[-2:]}-{n}"
            try:
                client.submit(f"INSERT INTO {table} VALUES '{id}'", id=id)
            except QueryFailed:
                outcomes[id] = False
            else:
                outcomes[id] = client.wait_ended(id)["state"] == "complete"
                ended.append(id)
        return outcomes

    mount = f"mount --bind {tmp_path}/disk {tmp_path}/{name}"
    # As a coordinator leaves it that has once started before the mount.
    shell(f"mkdir -p {tmp_path}/disk {tmp_path}/{name}/scratch && {mount}")
    options = {
        "ledger": f"file://{tmp_path}/ledger",
        "coordinator": {"catalog": f"w=warehouse:{tmp_path}/warehouse"},
        "binary": script(tmp_path / "holdfast", f"{inside} {paths.BINARY}"),
    }
    cluster = new_cluster(None, **options).start(2, 2)
    client, ended, is_over, draw = cluster.client(), [], False, random.Random(1)
    for table in TABLES:
        client.query(f"CREATE TABLE {table} (id varchar)")
        client.query(f"INSERT INTO {table} VALUES 'first'")

    with ThreadPoolExecutor(len(TABLES)) as pool:
        writers = [pool.submit(write, table) for table in TABLES]
        try:
            for _ in range(20):
                count = len(ended)
                wait_until(lambda count=count: len(ended) >= count + 8, "more writes")
                time.sleep(draw.uniform(0, 0.05))
                shell(f"umount --lazy {tmp_path}/{name} && sleep {draw.choice([0, 0.05, 0.2])} && {mount}")
        finally:
            is_over = True

    assert len(cluster.coordinators) == 2
    for node in cluster.nodes:
        node.kill()
    cluster.start(1, 1)
    for table, writer in zip(TABLES, writers, strict=True):
        complete = ["first", *(id for id, is_complete in writer.result().items() if is_complete)]
        assert Counter(id for (id,) in client.query(f"TABLE {table}").rows) == Counter(complete)
