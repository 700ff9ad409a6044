"""`holdfast up`, and where settings come from."""

import hashlib
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest

from harness import Cluster, Up, paths, wait_until
from harness.system.process import free_port

COUNT = "SELECT count(*) FROM nation"


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def arguments(node: dict) -> list[str]:
    return Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")


def refusal(*words: object, env: dict | None = None) -> str:
    command = [paths.BINARY, *map(str, words)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, env=os.environ | (env or {}))
    assert done.returncode != 0
    return done.stderr


def replace(up: Up, victims: list[dict]) -> None:
    count, gone = len(up.nodes()), {node["id"] for node in victims}
    for node in victims:
        os.kill(node["pid"], signal.SIGKILL)
    wait_until(lambda: len([node for node in up.nodes() if node["id"] not in gone]) == count, "the replacements")


def test_cluster_json_lists_nodes_that_are_ready(tmp_path, tpch):
    port = free_port()
    with Up(tmp_path, tpch, coordinators=2, workers=3, port=port) as up:
        client = up.client()
        assert [node["role"] for node in up.nodes()] == ["coordinator"] * 2 + ["worker"] * 3
        assert up.urls()[0] == f"http://127.0.0.1:{port}"
        assert {id for id, node in client.nodes().items() if node["state"] == "active"} == {n["id"] for n in up.nodes()}
        for node in up.nodes():
            assert client.request("GET", "/v1/health", url=node["url"]).json()["id"] == node["id"]
        assert client.query(COUNT).rows == [(25,)]


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_node_outlives_up_even_a_frozen_one(tmp_path, number):
    with Up(tmp_path) as up:
        pids = [node["pid"] for node in up.nodes()]
        os.kill(pids[-1], signal.SIGSTOP)
        up.process.signal(number)
        assert up.process.wait() == (-number if number == signal.SIGKILL else 0)
        wait_until(lambda: not any(map(is_running, pids)), "every node to be gone")


def test_a_replacement_is_a_new_node_with_an_empty_disk(tmp_path, tpch):
    def data_dir(node: dict) -> Path:
        return Path(arguments(node)[arguments(node).index("--data-dir") + 1])

    with Up(tmp_path, tpch, workers=1, replace_after=0) as up:
        [old] = up.nodes("worker")
        old_dir = data_dir(old)
        replace(up, [old])
        assert data_dir(up.nodes("worker")[0]) != old_dir and not old_dir.exists()
        assert up.client().query(COUNT).rows == [(25,)]


def test_a_node_is_replaced_after_the_logs_were_removed(tmp_path, tpch):
    with Up(tmp_path, tpch, workers=1, replace_after=0) as up:
        shutil.rmtree(tmp_path / "logs")
        replace(up, up.nodes("worker"))
        assert up.client().query(COUNT).rows == [(25,)]


def test_no_second_cluster_is_begun_while_the_ledgers_disk_is_away(tmp_path, tpch):
    mount, disk = tmp_path / "mount", tmp_path / "disk"
    places = {"ledger": f"file://{mount}/ledger", "store": f"file://{mount}/store"}
    with Up(tmp_path, tpch, workers=1, replace_after=0, **places) as up:
        query, nodes = up.client().query(COUNT).id, up.nodes()
        os.kill(up.process.pid, signal.SIGSTOP)
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: not any(is_running(node["pid"]) for node in nodes), "the nodes to end")
        mount.rename(disk)
        os.kill(up.process.pid, signal.SIGCONT)
        wait_until(lambda: mount.exists() or "is its disk mounted?" in up.process.tail(), "a try to replace them")
        assert not mount.exists()

        disk.rename(mount)
        assert up.client().result(query).rows == [(25,)]


def test_workers_find_the_coordinators_after_all_were_replaced(tmp_path, tpch):
    with Up(tmp_path, tpch, coordinators=2, workers=2, replace_after=0.5) as up:
        workers = up.nodes("worker")
        replace(up, up.nodes("coordinator"))
        assert up.client().query("SELECT count(*) FROM nation WHERE n_name LIKE '%A%'").rows == [(21,)]
        assert up.nodes("worker") == workers


def test_a_second_up_carries_on_with_the_accepted_queries(tmp_path, tpch):
    with Up(tmp_path, tpch, workers=0) as up:
        query_id = up.client().submit("SELECT sum(n_nationkey) FROM nation")["id"]
        assert "another `holdfast up` is using" in refusal("up", "--dir", tmp_path, "--port", 0)
        up.kill_all()
    with Up(tmp_path, tpch) as up:
        assert up.client().result(query_id).rows == [(300,)]


def test_a_flag_beats_a_variable_which_beats_the_file(tmp_path):
    config = tmp_path / "holdfast.toml"
    config.write_text('coordinators = 3\n[up]\nworkers = 5\nworker_memory = "1GiB"\ndurability = "lineage"\n')
    env = {
        "HOLDFAST_CONFIG": str(config),
        "HOLDFAST_WORKERS": "4",
        "HOLDFAST_COORDINATORS": "1",
        "HOLDFAST_POOL": "spot",
        "HOLDFAST_COORDINATOR_MEMORY": "2GiB",
    }
    with Up(tmp_path, env=env, workers=2) as up:
        [coordinator], [worker, _] = up.nodes("coordinator"), up.nodes("worker")
        assert {"--durability=lineage", "--memory=2GiB"} <= set(arguments(coordinator))
        assert {"--memory=1GiB", "--pool=spot"} <= set(arguments(worker))


def test_a_bad_setting_says_what_to_change(tmp_path):
    up = ["up", "--dir", tmp_path, "--port", 0]
    (tmp_path / "bad.toml").write_text("workrs = 3")
    assert "did you mean 'workers'" in refusal(*up, "--config", tmp_path / "bad.toml")
    assert "seconds, or 'never'" in refusal(*up, env={"HOLDFAST_REPLACE_AFTER": "soon"})
    assert "etcd://" in refusal(*up, "--ledger", "zookeeper://host")
    assert "s3://" in refusal(*up, "--store", "ftp://host")
    assert "GiB" in refusal(*up, "--worker-memory", "plenty")
    assert "at least 128MiB" in refusal(*up, "--coordinator-memory", "8MiB")
    assert "--allow-unauthenticated" in refusal(*up, "--host", "0.0.0.0")
    assert not (tmp_path / "cluster.json").exists()


def test_up_warns_of_no_tables_and_of_a_ledger_that_does_not_answer(tmp_path):
    with Up(tmp_path, ledger=f"etcd://127.0.0.1:{free_port()}", coordinators=1, workers=0) as up:
        wait_until(lambda: "check --ledger" in up.process.log.read_text(), "the warning")
        assert "tables   none yet" in up.process.log.read_text()


def test_up_outlives_a_moment_in_which_it_cannot_write_cluster_json(tmp_path):
    with Up(tmp_path, coordinators=1, workers=1, replace_after=0) as up:
        [victim] = up.nodes("worker")
        (tmp_path / ".cluster.json").mkdir()
        os.kill(victim["pid"], signal.SIGKILL)
        wait_until(lambda: "cannot write cluster.json" in up.process.log.read_text(), "the complaint")
        (tmp_path / ".cluster.json").rmdir()
        wait_until(lambda: [node for node in up.nodes("worker") if node != victim], "the replacement")


def test_up_removes_what_its_workers_left_and_nothing_else(tmp_path):
    theirs = [tmp_path / "workers" / name / "0.parquet" for name in (".", "2024", "0123456789abcdef/w-2024")]
    for path in theirs:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("the only copy")
    before = set((tmp_path / "workers").rglob("*"))
    assert "overlaps the store" in refusal("up", "--dir", tmp_path, "--tables", tmp_path, "--port", 0)
    with Up(tmp_path, coordinators=1, workers=1) as up:
        pids = [node["pid"] for node in up.nodes()]
        up.kill_all()
    wait_until(lambda: not any(map(is_running, pids)), "their exits")
    assert set((tmp_path / "workers").rglob("*")) > before
    # As if one had been killed while it tidied up.
    (tmp_path / "workers/fedcba9876543210/w-3a2b4de7683a/spill").mkdir(parents=True)
    with Up(tmp_path, coordinators=1, workers=1):
        pass
    assert set((tmp_path / "workers").rglob("*")) == before

    (tmp_path / "cluster.json").write_text(text := '{"nodes": [], "of": "another program"}')
    assert "is not Holdfast's" in refusal("up", "--dir", tmp_path, "--port", 0)
    assert (tmp_path / "cluster.json").read_text() == text


def test_a_dir_with_a_space_holds_everything_and_what_was_kept_beside_it_is_still_found(tmp_path, tpch):
    folder, encoded = tmp_path / "my dátá", tmp_path / "my%20d%C3%A1t%C3%A1"
    shutil.copytree(tpch / "nation", folder / "tables" / "nation")
    with Up(folder, coordinators=1, workers=1) as up:
        result = up.client().query(COUNT)
    assert list(tmp_path.iterdir()) == [folder]

    encoded.mkdir()
    for name in "ledger", "store":
        (folder / name).rename(encoded / name)
    Cluster(encoded, None).adopt(move=True)
    with Up(folder, coordinators=1, workers=0) as up:
        assert up.client().result(result.id).rows == [(25,)]


def test_up_waits_for_a_port_that_is_just_being_given_up(tmp_path):
    listener = socket.create_server(("127.0.0.1", free_port()))

    def close_once_it_is_wanted() -> None:
        wait_until((tmp_path / ".lock").exists, "`up` to start")
        time.sleep(0.5)
        listener.close()

    threading.Thread(target=close_once_it_is_wanted).start()
    with Up(tmp_path, coordinators=1, workers=0, port=listener.getsockname()[1]) as up:
        assert up.client().nodes()


def test_the_catalogs_of_the_files_section_are_there_beside_local(tmp_path, tpch):
    (config := tmp_path / "holdfast.toml").write_text(f'[coordinator]\ncatalog = ["more={tpch}"]\n')
    with Up(tmp_path, coordinators=1, workers=1, config=config) as up:
        assert {("more",), ("local",)} <= set(up.client().query("SHOW CATALOGS").rows)


def test_up_shrinks_though_its_workers_take_notices_only_from_admins(tmp_path):
    digest = hashlib.sha256(b"secret").hexdigest()
    (users := tmp_path / "users.toml").write_text(f'[[user]]\nname = "ann"\ntoken_sha256 = "{digest}"\n')
    endless = "SELECT sum(a * b % 7) FROM generate_series(1, 1000000) x(a), generate_series(1, 1000000) y(b)"
    # Any query asks for a first worker. A second is wanted only if that one gets most of a core of this machine.
    sizes = {"coordinators": 1, "workers": 0, "max_workers": 1, "worker_cores": 1}
    with Up(tmp_path, users=users, shrink_after_seconds=1, **sizes) as up:
        client = up.client(token="secret")
        queries = [client.submit(endless)["id"] for _ in range(3)]
        wait_until(lambda: len(up.nodes("worker")) == 1, "it to grow")
        for query in queries:
            client.cancel(query)
        wait_until(lambda: len(up.nodes("worker")) == 0, "it to shrink")
