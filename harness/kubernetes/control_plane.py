"""A real API server, controller manager and scheduler, from conda-forge."""

import json
import secrets
import shutil
import subprocess
import tempfile
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, Self

from .. import go, paths
from ..cluster.security import Security
from ..services.etcd import Etcd
from ..system.process import Process, free_port
from ..system.wire import Connections, NoAnswer, Response

VERSION = "1.34.3"
PROGRAMS = ("kube-apiserver", "kube-controller-manager", "kube-scheduler")
# Left out are those that judge machines by their heartbeats, and those that refuse loopback addresses.
CONTROLLERS = (
    "deployment,replicaset,statefulset,horizontalpodautoscaling,garbagecollector,persistentvolume-binder,"
    "serviceaccount,root-ca-cert-publisher"
)


def can_install() -> bool:
    return shutil.which("micromamba") is not None


def install() -> Path:
    def build(folder: Path) -> None:
        with tempfile.TemporaryDirectory() as scratch:
            create = ["micromamba", "create", "--yes", "--quiet", "--no-deps", f"--prefix={scratch}/env"]
            subprocess.run([*create, "--channel=conda-forge", f"kubernetes-server={VERSION}"], check=True)
            for name in PROGRAMS:
                shutil.copy(f"{scratch}/env/bin/{name}", folder)

    return paths.build_once(paths.CACHE / f"kubernetes-{VERSION}", build)


class ControlPlane:
    def __init__(self, folder: Path):
        self.folder, self.port = folder, free_port()
        self.url = f"https://127.0.0.1:{self.port}"
        self.security = Security(folder / "certificates")
        self._token = secrets.token_hex(16)
        self._connections = Connections(self._token, self.security.ca_file)
        self._config = folder / "kubeconfig.json"
        self._stack = ExitStack()

    def __enter__(self) -> Self:
        try:
            self._start()
        except BaseException:
            self._stack.close()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    def request(self, method: str, path: str, body: Any = None, token: str | None = None) -> Response:
        """Sends it as the administrator, unless a token is given. A PATCH is a merge patch."""
        headers = {"Content-Type": "application/merge-patch+json"} if method == "PATCH" else {}
        headers |= {"Authorization": f"Bearer {token}"} if token else {}
        return self._connections.request(method, self.url, path, body, headers, timeout=60)

    def call(self, method: str, path: str, body: Any = None) -> Any:
        response = self.request(method, path, body)
        assert response.status < 300, f"{method} {path}: {response.body!r}"
        return response.json()

    def helm(self, *words: object, values: dict) -> None:
        command = [str(go.program("helm")), *map(str, words), f"--kubeconfig={self._config}", "--values=-"]
        subprocess.run(command, input=json.dumps(values), text=True, check=True)

    def _start(self) -> None:
        etcd = self._stack.enter_context(Etcd(self.folder, members=1))
        key, tokens, tls = self.folder / "accounts.key", self.folder / "tokens.csv", self.security.settings
        subprocess.run(["openssl", "genrsa", "-out", key, "2048"], check=True, capture_output=True)
        tokens.write_text(f"{self._token},admin,admin,system:masters\n")
        config = {
            "clusters": [{"name": "it", "cluster": {"server": self.url, "certificate-authority": tls["tls_ca"]}}],
            "users": [{"name": "it", "user": {"token": self._token}}],
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}],
            "current-context": "it",
        }
        self._config.write_text(json.dumps(config))
        server = self._run(
            "kube-apiserver",
            f"--etcd-servers={etcd.members[0].url}",
            *("--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", f"--secure-port={self.port}"),
            *(f"--tls-cert-file={tls['tls_cert']}", f"--tls-private-key-file={tls['tls_key']}"),
            *(f"--token-auth-file={tokens}", "--authorization-mode=RBAC", f"--service-account-issuer={self.url}"),
            *(f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}"),
            *("--service-cluster-ip-range=10.0.0.0/24", "--endpoint-reconciler-type=none"),
            "--disable-admission-plugins=TaintNodesByCondition",
        )
        server.wait_for(self._is_ready, "the API server was ready")
        shared = (f"--kubeconfig={self._config}", "--leader-elect=false", "--secure-port=0")
        self._run("kube-scheduler", *shared)
        self._run(
            "kube-controller-manager",
            *shared,
            *(f"--controllers={CONTROLLERS}", f"--root-ca-file={tls['tls_ca']}"),
            *("--horizontal-pod-autoscaler-sync-period=1s", "--pvclaimbinder-sync-period=1s"),
        )

    def _run(self, name: str, *options: str) -> Process:
        process = Process([install() / name, *options], self.folder / f"{name}.log", env={"GOMAXPROCS": "4"})
        self._stack.callback(process.kill)
        return process

    def _is_ready(self) -> bool:
        with suppress(NoAnswer):
            return self.request("GET", "/readyz").status == 200
        return False
