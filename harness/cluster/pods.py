"""Plays Kubernetes for a rendered chart, as far as plain processes can.

Each pod gets a loopback address and a folder of its own. Names of services and paths of volumes are replaced by those
wherever they occur, and so is 0.0.0.0 in a URL. Nothing else of a pod's command or environment is changed.
"""

import contextlib
import random
import re
import ssl
import subprocess
import urllib.request
from pathlib import Path

from .. import paths
from ..system.process import Process


class Pod:
    def __init__(self, name: str, address: str, template: dict, folder: Path):
        self.name, self.address, self.folder = name, address, folder
        self.labels, self.spec = template["metadata"]["labels"], template["spec"]
        self.process: Process | None = None
        self.init_log = folder.with_suffix(".init.log")

    def passes(self, probe: str) -> bool:
        [container] = self.spec["containers"]
        request = container[probe]["httpGet"]
        port = next(port["containerPort"] for port in container["ports"] if port["name"] == request["port"])
        # The kubelet checks no certificate.
        tls = urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)
        assert self.process.alive, self.process.tail()
        with contextlib.suppress(OSError):
            return bool(opener.open(f"{request['scheme']}://{self.address}:{port}{request['path']}", timeout=30))
        return False


class Pods:
    """`secrets` has each one's keys and their text. A change to `resources` is seen by the pods that start after it."""

    def __init__(self, folder: Path, resources: list[dict], secrets: dict[str, dict[str, str]]):
        self.resources, self._secrets = resources, secrets
        self._programs = folder / "bin"
        self._programs.mkdir()
        (self._programs / "holdfast").symlink_to(paths.BINARY)
        network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.all: list[Pod] = []
        for controller in self._of_kind("StatefulSet", "Deployment"):
            for number in range(controller["spec"].get("replicas", 1)):
                name, address = f"{controller['metadata']['name']}-{number}", f"{network}.{len(self.all) + 1}"
                self.all.append(Pod(name, address, controller["spec"]["template"], folder / name))

    def behind(self, service: str) -> list[Pod]:
        [selector] = (it["spec"]["selector"] for it in self._of_kind("Service") if it["metadata"]["name"] == service)
        return [pod for pod in self.all if selector.items() <= pod.labels.items()]

    def start(self, pod: Pod) -> None:
        """Waits for its init containers, and raises CalledProcessError if one fails."""
        for container in pod.spec.get("initContainers", []):
            command, env = self._prepare(pod, container)
            pod.process = Process(command, pod.init_log, env=env | {"PATH": str(self._programs)})
            if status := pod.process.wait():
                raise subprocess.CalledProcessError(status, command, pod.process.tail())
        [container] = pod.spec["containers"]
        command, env = self._prepare(pod, container)
        pod.process = Process(command, pod.folder.with_suffix(".log"), env=env)

    def close(self) -> None:
        for pod in self.all:
            if pod.process:
                pod.process.kill()

    def _of_kind(self, *kinds: str) -> list[dict]:
        return [resource for resource in self.resources if resource["kind"] in kinds]

    def _prepare(self, pod: Pod, container: dict) -> tuple[list[str], dict[str, str]]:
        maps = {it["metadata"]["name"]: it["data"] for it in self._of_kind("ConfigMap")}
        places = {}
        for service in (it["metadata"]["name"] for it in self._of_kind("Service")):
            places[f"//{service}:"] = f"//{self.behind(service)[0].address}:"
            places |= {f"{member.name}.{service}:": f"{member.address}:" for member in self.behind(service)}
        return prepare(pod, container, self._secrets, maps, places, {})


def prepare(
    pod: Pod, container: dict, secrets: dict, maps: dict, places: dict[str, str], projected: dict[str, str]
) -> tuple[list[str], dict[str, str]]:
    """Fills a container's volumes, and returns its command and its variables.

    `places` has what replaces the names of services, and `projected` the files of a projected volume.
    """
    fields = {"status.podIP": pod.address, "metadata.name": pod.name}
    env = {it["name"]: fields[it["valueFrom"]["fieldRef"]["fieldPath"]] for it in container["env"]}
    for source in container["envFrom"]:
        [(kind, reference)] = source.items()
        env |= (secrets if kind == "secretRef" else maps)[reference["name"]]

    places = places | {"//0.0.0.0:": f"//{pod.address}:"}
    volumes = pod.spec.get("volumes", [])
    files = {it["name"]: secrets[it["secret"]["secretName"]] for it in volumes if "secret" in it}
    files |= {it["name"]: maps[it["configMap"]["name"]] for it in volumes if "configMap" in it}
    files |= {it["name"]: projected for it in volumes if "projected" in it}
    for mount in container["volumeMounts"]:
        place = pod.folder / mount["name"]
        place.mkdir(parents=True, exist_ok=True)
        places[mount["mountPath"]] = str(place)
        for key, text in files.get(mount["name"], {}).items():
            (place / key).write_text(text)

    def translate(word: str) -> str:
        word = re.sub(r"\$\((\w+)\)", lambda match: env[match[1]], word)
        return re.sub("|".join(map(re.escape, places)), lambda match: places[match[0]], word)

    program, *words = [*container.get("command", [str(paths.BINARY)]), *container.get("args", [])]
    return [paths.tool(program), *map(translate, words)], env
