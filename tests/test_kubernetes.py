"""The chart on a real API server, controllers and scheduler, with real nodes. harness/kubernetes has the stand-ins."""

import contextlib
import functools
import re
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import paths, wait_until
from harness.clients.client import Client
from harness.cluster.security import Security
from harness.kubernetes import control_plane, keda
from harness.kubernetes.kubelet import NAMESPACE, Kubelet
from harness.system.wire import Connections

pytestmark = pytest.mark.skipif(not control_plane.can_install(), reason="micromamba installs Kubernetes' servers")

APPS = "/apis/apps/v1/namespaces/default"
COST = "controller.kubernetes.io/pod-deletion-cost"
ENDLESS = "SELECT max(a.c_acctbal + b.c_custkey * c.c_acctbal) FROM customer a, customer b, customer c"
wait = functools.partial(wait_until, timeout=240, interval=0.2)


def merged(base: dict, more: dict) -> dict:
    return base | {key: merged(base.get(key, {}), it) if isinstance(it, dict) else it for key, it in more.items()}


class Release:
    """The chart as the release `sql`, and its machines: at first, three stable ones of 8 cores."""

    def __init__(self, plane: control_plane.ControlPlane, kubelet: Kubelet, folder: Path, tables: Path):
        self.plane, self.kubelet = plane, kubelet
        self.security = security = Security(folder / "security", f"DNS:nodes.holdfast.internal,IP:{kubelet.address}")
        self.client = Client([f"https://{kubelet.address}:8080"], **security.client_options())
        text = {name: Path(file).read_text() for name, file in security.settings.items()}
        for name, data in {
            "holdfast-environment": security.env,
            "holdfast-users": {"users.toml": text["users"]},
            "holdfast-tls": {"tls.crt": text["tls_cert"], "tls.key": text["tls_key"], "ca.crt": text["tls_ca"]},
        }.items():
            plane.call("POST", f"{NAMESPACE}/secrets", {"metadata": {"name": name}, "stringData": data})
        plane.call("PATCH", NAMESPACE, {"metadata": {"labels": {"pod-security.kubernetes.io/enforce": "restricted"}}})
        for number in range(3):
            kubelet.add_machine(f"stable-{number}", "stable", 8)
        self.values = {
            "image": {"repository": "registry.example/holdfast"},
            "store": f"file://{folder}/store",
            "tables": str(tables),
            "etcd": {"bootstrap": True, "replicas": 1},
            "coordinators": {"stableReplicas": 1, "spotReplicas": 0},
            "workers": {"defaults": {"replicas": 2, "cores": 1, "memoryGiB": 2}},
        }

    def apply(self, **values: object) -> None:
        """Installs or upgrades, and waits for that to end."""
        self.values = merged(self.values, values)
        self.plane.helm("upgrade", "--install", "sql", paths.ROOT / "deploy/helm", values=self.values)
        wait(self.is_rolled_out, "every pod to be new and ready")

    def is_rolled_out(self) -> bool:
        def is_done(it: dict) -> bool:
            counts = {it["status"].get(name, 0) for name in ("replicas", "updatedReplicas", "readyReplicas")}
            is_seen = it["status"].get("observedGeneration") == it["metadata"]["generation"]
            return is_seen and counts == {it["spec"]["replicas"]}

        kinds = ("deployments", "statefulsets")
        return all(is_done(it) for kind in kinds for it in self.plane.call("GET", f"{APPS}/{kind}")["items"])

    def workers(self) -> dict[str, dict]:
        return {pod["metadata"]["name"]: pod for pod in self.kubelet.pods("worker")}

    def machines_of_workers(self) -> list[str]:
        return sorted(pod["spec"].get("nodeName", "") for pod in self.workers().values())

    def costs(self) -> dict[str, int]:
        """Of the workers that have one."""
        notes = {name: pod["metadata"].get("annotations", {}) for name, pod in self.workers().items()}
        return {name: int(it[COST]) for name, it in notes.items() if COST in it}

    def active_workers(self) -> list[dict]:
        return [it for it in self.client.nodes().values() if (it["role"], it["state"]) == ("worker", "active")]

    def wanted_cores(self) -> float:
        connections = Connections(**self.security.client_options())
        text = connections.request("GET", f"https://{self.kubelet.address}:8080", "/metrics", timeout=60).body.decode()
        return float(re.search(r"(?m)^holdfast_wanted_cores (\S+)", text)[1])

    def assert_answers(self) -> None:
        assert self.client.query("SELECT count(DISTINCT c_nationkey), count(*) FROM customer").rows == [(25, 15_000)]

    @contextlib.contextmanager
    def under_load(self) -> Iterator[None]:
        done = threading.Event()

        def ask() -> None:
            self.assert_answers()
            while not done.wait(0.2):
                self.assert_answers()

        with ThreadPoolExecutor() as pool:
            clients = [pool.submit(ask) for _ in range(2)]
            try:
                yield
            finally:
                done.set()
            for client in clients:
                client.result()


@pytest.fixture
def release(tmp_path, tpch) -> Iterator[Release]:
    with control_plane.ControlPlane(tmp_path / "kubernetes") as plane, Kubelet(plane, tmp_path / "pods") as kubelet:
        yield Release(plane, kubelet, tmp_path, tpch)


def test_an_upgrade_ends_on_machines_that_have_no_room_to_spare(release):
    release.kubelet.add_machine("spot", "spot", 6)
    release.apply(etcd={"replicas": 3}, coordinators={"stableReplicas": 3, "spotReplicas": 1})
    components = ("etcd", "stable-coordinator", "coordinator", "worker")
    with release.under_load():
        release.apply(etcd={"bootstrap": False}, podLabels={"team": "data"})
    pods = [pod for component in components for pod in release.kubelet.pods(component)]
    assert [pod["metadata"]["labels"]["team"] for pod in pods] == ["data"] * 9
    assert len({pod["spec"]["nodeName"] for pod in release.kubelet.pods("stable-coordinator")}) == 3


def test_the_idle_workers_go_first_and_a_worker_can_change_nothing_else(release):
    release.kubelet.add_machine("spot", "spot", 8)
    release.apply(workers={"defaults": {"replicas": 4}})
    wait(lambda: list(release.costs().values()) == [0] * 4, "every pod to have a cost")

    own, other, *_ = release.workers().values()
    token = release.kubelet.token_of(own)

    def status(method: str, pod: dict, body: dict | None = None) -> int:
        return release.plane.request(
            method, f"{NAMESPACE}/pods/{pod['metadata']['name']}?dryRun=All", body, token
        ).status

    cost = {"metadata": {"annotations": {COST: "5"}}}
    wait(lambda: status("PATCH", other, cost) == 422, "the policy to be in force")
    assert (status("PATCH", own, cost), status("DELETE", other), status("GET", other)) == (200, 422, 403)
    for change in ({"labels": {"a": "b"}}, {"annotations": {"a": "b"}}, {"ownerReferences": None}):
        assert status("PATCH", own, {"metadata": change}) == 422
    assert status("PATCH", own, {"spec": {"containers": [own["spec"]["containers"][0] | {"image": "other"}]}}) == 422

    query = release.client.submit(ENDLESS)["id"]

    def busy_pods() -> set[str]:
        urls = {it["url"] for it in release.active_workers() if it["attempts"]}
        busy = {name for name in release.workers() if f"https://{release.kubelet.address_of(name)}:8080" in urls}
        return busy if busy == {name for name, cost in release.costs().items() if cost > 0} else set()

    busy = wait(busy_pods, "the costs to show who is busy")
    assert len(busy) < 4
    release.apply(workers={"defaults": {"replicas": len(busy)}})
    assert release.workers().keys() == busy

    release.client.cancel(query)
    wait(lambda: set(release.costs().values()) == {0}, "the costs to fall")


def test_workers_prefer_spot_fall_back_to_on_demand_and_return(release):
    release.kubelet.add_machine("on-demand", "on-demand", 64)
    release.kubelet.add_machine("spot", "spot", 3)
    release.apply(workers={"defaults": {"replicas": 3, "settings": {"return-to-spot-seconds": 2}}})
    assert release.machines_of_workers() == ["spot"] * 3

    with release.under_load():
        release.kubelet.lose_machine("spot")
        wait(lambda: [it["on_demand"] for it in release.active_workers()] == [True] * 3, "workers on demand")
        assert release.machines_of_workers() == ["on-demand"] * 3
        wait(lambda: [cost < 0 for cost in release.costs().values()] == [True] * 3, "them to be the first to go")

        release.kubelet.add_machine("new-spot", "spot", 3)
        wait(lambda: release.machines_of_workers() == ["new-spot"] * 3, "the return")
        wait(lambda: [it["on_demand"] for it in release.active_workers()] == [False] * 3, "workers on spot")


def test_an_autoscaled_pool_keeps_its_workers_and_follows_the_metric_to_zero_and_back(release):
    keda.define_scaled_objects(release.plane)
    release.kubelet.add_machine("spot", "spot", 4)
    release.apply(workers={"defaults": {"cores": 2}})
    before = release.workers().keys()
    release.apply(workers={"defaults": {"replicas": 0, "maxReplicas": 50}})
    release.apply(workers={"defaults": {"maxReplicas": 40}})
    assert release.workers().keys() == before and len(before) == 2

    def replicas() -> int:
        return release.plane.call("GET", f"{APPS}/deployments/sql-workers-spot")["spec"]["replicas"]

    def next_replicas() -> int:
        present = replicas()
        wait(lambda: replicas() != present, "the pool to change")
        return replicas()

    given: float | None = 60
    wanted_cores = lambda: release.wanted_cores() if given is None else given  # noqa: E731
    with keda.Keda(release.plane, "sql-workers-spot", wanted_cores, speed=20):
        wait(lambda: replicas() == 30, "the pool to grow")
        given = 4
        assert next_replicas() == 2
        given = 0
        wait(lambda: not release.workers() and not release.active_workers(), "the last worker to go")
        given = None
        release.assert_answers()
