"""A stand-in for the kubelet and the proxy of every machine. It runs the scheduler's pods as plain processes.

Of a kubelet's work it does init containers, restarts, readiness, a service account's token and graceful termination.
It enforces no limit and no network policy, and pulls no image.
"""

import base64
import contextlib
import itertools
import random
import signal
import socket
import socketserver
import threading
from pathlib import Path
from typing import Self

from .. import paths
from ..cluster.pods import Pod, prepare
from ..system.process import Process
from .control_plane import ControlPlane

NAMESPACE = "/api/v1/namespaces/default"
POLL_SECONDS = 0.2


class Kubelet:
    def __init__(self, plane: ControlPlane, folder: Path):
        self._plane, self._folder = plane, folder
        (folder / "bin").mkdir(parents=True)
        (folder / "bin/holdfast").symlink_to(paths.BINARY)
        self._network, self._numbers = f"127.{random.randrange(1, 255)}.{random.randrange(256)}", itertools.count(2)
        self._addresses: dict[str, str] = {}
        self._runs: dict[str, _Run] = {}
        self._lost: set[str] = set()
        self._closing = threading.Event()
        self._thread = threading.Thread(target=self._follow_pods)
        # The release's Service, which leads to any stable coordinator that is ready.
        self.address = f"{self._network}.1"
        self._front = _Proxy((self.address, 8080), _Relay)
        self._front.kubelet = self

    def __enter__(self) -> Self:
        self._thread.start()
        threading.Thread(target=self._front.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._closing.set()
        self._thread.join()
        for run in self._runs.values():
            run.kill()
        self._front.shutdown()
        self._front.server_close()

    def add_machine(self, name: str, capacity: str, cores: int) -> None:
        """A stable one comes with a volume."""
        labels = {"holdfast/capacity": capacity, "kubernetes.io/hostname": name, "kubernetes.io/os": "linux"}
        size = {"cpu": str(cores), "memory": f"{4 * cores}Gi", "ephemeral-storage": "100Ti", "pods": "110"}
        status = {"capacity": size, "allocatable": size, "conditions": [{"type": "Ready", "status": "True"}]}
        self._plane.call("POST", "/api/v1/nodes", {"metadata": {"name": name, "labels": labels}, "status": status})
        if capacity == "stable":
            spec = {"capacity": {"storage": "20Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}
            self._plane.call("POST", "/api/v1/persistentvolumes", {"metadata": {"name": name}, "spec": spec})

    def lose_machine(self, name: str) -> None:
        """Its pods die without a notice."""
        self._plane.call("DELETE", f"/api/v1/nodes/{name}")
        self._lost.add(name)

    def pods(self, component: str) -> list[dict]:
        """Those that are not being deleted."""
        listed = self._plane.call("GET", f"{NAMESPACE}/pods?labelSelector=app.kubernetes.io/component={component}")
        return [pod for pod in listed["items"] if "deletionTimestamp" not in pod["metadata"]]

    def address_of(self, name: str) -> str:
        if name not in self._addresses:
            self._addresses.setdefault(name, f"{self._network}.{next(self._numbers)}")
        return self._addresses[name]

    def token_of(self, pod: dict) -> str:
        """Like the one that is mounted in the pod, it names the pod."""
        bound = {"kind": "Pod", "name": pod["metadata"]["name"], "uid": pod["metadata"]["uid"]}
        path = f"{NAMESPACE}/serviceaccounts/{pod['spec']['serviceAccountName']}/token"
        return self._plane.call("POST", path, {"spec": {"boundObjectRef": bound}})["status"]["token"]

    def _follow_pods(self) -> None:
        while not self._closing.wait(POLL_SECONDS):
            for pod in self._plane.call("GET", f"{NAMESPACE}/pods")["items"]:
                uid, machine = pod["metadata"]["uid"], pod["spec"].get("nodeName")
                if machine and uid not in self._runs:
                    self._runs[uid] = _Run(self, pod)
                if machine in self._lost:
                    self._runs[uid].kill()
                elif machine and "deletionTimestamp" in pod["metadata"]:
                    self._runs[uid].stopping.set()

    def _start(self, pod: Pod, container: dict, token: str) -> Process:
        def read(kind: str) -> dict[str, dict[str, str]]:
            listed = self._plane.call("GET", f"{NAMESPACE}/{kind}")["items"]
            return {it["metadata"]["name"]: it.get("data", {}) for it in listed}

        secrets = {
            name: {key: base64.b64decode(text).decode() for key, text in data.items()}
            for name, data in read("secrets").items()
        }
        release = pod.labels["app.kubernetes.io/instance"]
        members = [f"{release}-etcd-{number}" for number in range(3)]
        places = {f"{member}.{release}-etcd:": f"{self.address_of(member)}:" for member in members}
        places[f"//{release}:"] = f"//{self.address}:"
        projected = {"token": token, "ca.crt": Path(self._plane.security.ca_file).read_text()}
        command, env = prepare(pod, container, secrets, read("configmaps"), places, projected)
        env |= {"KUBERNETES_SERVICE_HOST": "127.0.0.1", "KUBERNETES_SERVICE_PORT": str(self._plane.port)}
        env |= {"PATH": str(self._folder / "bin"), "GOMAXPROCS": "4"}
        return Process(command, self._folder / f"{pod.name}.log", env=env)


class _Run:
    """One pod, from its placement to its removal."""

    def __init__(self, kubelet: Kubelet, resource: dict):
        name = resource["metadata"]["name"]
        self.pod = Pod(name, kubelet.address_of(name), resource, kubelet._folder / name)
        self.is_ready, self.stopping, self._killed = False, threading.Event(), threading.Event()
        self._kubelet, self._resource, self._path = kubelet, resource, f"{NAMESPACE}/pods/{name}"
        self._thread = threading.Thread(target=self._live)
        self._thread.start()

    def kill(self) -> None:
        self._killed.set()
        self.stopping.set()
        self._thread.join()

    def _live(self) -> None:
        [container] = self.pod.spec["containers"]
        try:
            if "deletionTimestamp" not in self._resource["metadata"]:
                token = self._kubelet.token_of(self._resource)
                for first in self.pod.spec.get("initContainers", []):
                    while self._run(first, token) not in (0, None):
                        self.stopping.wait(1)
                while self._run(container, token) is not None:
                    self.stopping.wait(1)
            self.is_ready = False
            if self.pod.process and self.pod.process.alive:
                self._terminate(self.pod.process, container)
        finally:
            if self.pod.process:
                self.pod.process.kill()
            only_this = {"gracePeriodSeconds": 0, "preconditions": {"uid": self._resource["metadata"]["uid"]}}
            self._kubelet._plane.request("DELETE", self._path, only_this)

    def _run(self, container: dict, token: str) -> int | None:
        """Returns the container's exit code, or None once the pod is to stop."""
        if self.stopping.is_set():
            return None
        process = self.pod.process = self._kubelet._start(self.pod, container, token)
        while not self.stopping.wait(POLL_SECONDS):
            if not process.alive:
                self._report(False)
                return process.wait()
            if not self.is_ready and "readinessProbe" in container:
                with contextlib.suppress(AssertionError):
                    self._report(self.pod.passes("readinessProbe"))
        return None

    def _report(self, is_ready: bool) -> None:
        if is_ready != self.is_ready:
            self.is_ready, conditions = is_ready, [{"type": "Ready", "status": str(is_ready)}]
            status = {"phase": "Running", "podIP": self.pod.address, "conditions": conditions}
            self._kubelet._plane.request("PATCH", f"{self._path}/status", {"status": status})

    def _terminate(self, process: Process, container: dict) -> None:
        if self._killed.wait(container.get("lifecycle", {}).get("preStop", {}).get("sleep", {}).get("seconds", 0)):
            return
        process.signal(signal.SIGTERM)
        for _ in range(int(self.pod.spec["terminationGracePeriodSeconds"] / POLL_SECONDS)):
            if not process.alive or self._killed.wait(POLL_SECONDS):
                return


class _Proxy(socketserver.ThreadingTCPServer):
    daemon_threads, request_queue_size = True, 256
    kubelet: Kubelet


class _Relay(socketserver.BaseRequestHandler):
    server: _Proxy

    def handle(self) -> None:
        runs = [run for run in list(self.server.kubelet._runs.values()) if run.is_ready and not run.stopping.is_set()]
        ready = [run.pod for run in runs if run.pod.labels["app.kubernetes.io/component"] == "stable-coordinator"]
        if ready:
            with contextlib.suppress(OSError), socket.create_connection((random.choice(ready).address, 8080)) as pod:
                threading.Thread(target=_copy, args=(self.request, pod), daemon=True).start()
                _copy(pod, self.request)


def _copy(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
