"""What can be checked of deploy/ without Docker or Kubernetes, and that the settings reference is current."""

import contextlib
import functools
import re
import shutil
import signal
import ssl
import subprocess
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

import kubernetes_validate
import pytest
import yaml

from harness import Node, paths, wait_until
from harness.cluster import ready_line
from harness.cluster.security import Security
from harness.system.process import Process, free_port

KUBERNETES = paths.ROOT / "deploy/kubernetes"


def resources() -> list[dict]:
    files = yaml.safe_load((KUBERNETES / "kustomization.yaml").read_text())["resources"]
    assert {*files, "kustomization.yaml"} == {file.name for file in KUBERNETES.glob("*.yaml")}
    return [resource for file in files for resource in yaml.safe_load_all((KUBERNETES / file).read_text())]


@pytest.mark.parametrize("reference", ["settings", "functions"])
def test_a_generated_reference_is_current(reference):
    printed = subprocess.check_output([paths.BINARY, reference], text=True)
    assert (paths.ROOT / f"docs/{reference}.md").read_text() == printed, "run `make docs`"


def test_the_dockerfile_passes_its_linter_and_has_the_right_compiler():
    subprocess.run([paths.tool("hadolint"), paths.ROOT / "deploy/Dockerfile"], check=True)
    needed = tomllib.loads((paths.ROOT / "Cargo.toml").read_text())["workspace"]["package"]["rust-version"]
    assert f"FROM rust:{needed}-" in (paths.ROOT / "deploy/Dockerfile").read_text()


def test_the_manifests_fit_the_schemas_of_kubernetes():
    for resource in resources():
        kubernetes_validate.validate(resource, "1.35", strict=True)


def lay_out_volumes(folder: Path, tables: Path, front_port: int) -> Security:
    """What the pods would find mounted, under `folder`. Only the addresses of things outside the pod are changed."""
    text = (KUBERNETES / "holdfast.toml").read_text()
    security = Security(folder / "made", f"DNS:{tomllib.loads(text)['tls-name']}")
    mounts = {"users": "users/users.toml", "tls_cert": "tls/tls.crt", "tls_key": "tls/tls.key", "tls_ca": "tls/ca.crt"}
    for setting, name in mounts.items():
        (folder / "etc/holdfast" / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(security.settings[setting], folder / "etc/holdfast" / name)
    text = text.replace('"/', f'"{folder}/').replace("holdfast:8080", f"127.0.0.1:{front_port}")
    for key, place in {"store": folder / "store", "ledger": folder / "ledger", "tables": tables}.items():
        text = re.sub(f"(?m)^{key} = .*", f'{key} = "file://{place}"', text)
    (folder / "etc/holdfast/holdfast.toml").write_text(text)
    return security


def test_the_pods_commands_make_a_cluster_that_answers_probes_and_drains(tmp_path, tpch):
    front_port = free_port()
    security = lay_out_volumes(tmp_path, tpch, front_port)
    # The kubelet checks no certificate.
    tls = ssl.create_default_context(cafile=security.ca_file)
    tls.check_hostname = False
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))

    def ask(url: str, body: bytes | None = None, method: str = "GET", token: str = "") -> str:
        request = urllib.request.Request(url, body, {"Authorization": f"Bearer {token}"}, method=method)
        return opener.open(request, timeout=120).read().decode()

    def passes(probe: str) -> str | None:
        with contextlib.suppress(urllib.error.HTTPError):
            return ask(probe)

    nodes = []
    for deployment in (resource for resource in resources() if resource["kind"] == "Deployment"):
        [container] = deployment["spec"]["template"]["spec"]["containers"]
        address = f"127.0.0.1:{0 if nodes else front_port}"
        words = [
            word.replace("$(POD_IP):8080", address).replace("/etc/", f"{tmp_path}/etc/") for word in container["args"]
        ]
        log = tmp_path / f"{deployment['metadata']['name']}.log"
        process = Process([paths.BINARY, *words], log, env=security.env)
        ready = process.wait_for(functools.partial(ready_line, log), "the node was ready")
        nodes.append(Node(ready["id"], ready["url"], words[0], process, None, None))
        for probe in ("readinessProbe", "livenessProbe"):
            wait_until(functools.partial(passes, nodes[-1].url + container[probe]["httpGet"]["path"]), probe)

    query, token = f"{nodes[0].url}/v1/queries/q", security.tokens["ann"]
    ask(query, b'{"sql": "SELECT sum(n_nationkey) FROM nation"}', "PUT", token)
    while "rows" not in (page := ask(f"{query}/pages/0", token=token)):
        pass
    assert "[[300]]" in page
    [scaler] = (resource for resource in resources() if resource["kind"] == "HorizontalPodAutoscaler")
    assert f"\n{scaler['spec']['metrics'][0]['external']['metric']['name']} " in ask(
        f"{nodes[0].url}/metrics", token=token
    )
    for node in nodes:
        node.process.signal(signal.SIGTERM)
    assert [node.process.wait() for node in nodes] == [0, 0, 0]
