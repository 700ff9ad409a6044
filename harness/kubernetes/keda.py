"""A stand-in for KEDA and Prometheus, for one ScaledObject.

Like KEDA, it makes a real HorizontalPodAutoscaler, serves it the metric, and itself scales to and from no pods.
The metric is the peak of `wanted_cores` over the window that the query names. All times pass `speed` times as fast.
"""

import json
import re
import ssl
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Self

from ..system.process import wait_until
from .control_plane import ControlPlane

GROUP, VERSION = "external.metrics.k8s.io", "v1beta1"
DEFINITION = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions"


def define_scaled_objects(plane: ControlPlane) -> None:
    schema = {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": True}}
    spec = {
        "group": "keda.sh",
        "scope": "Namespaced",
        "names": {"plural": "scaledobjects", "kind": "ScaledObject"},
        "versions": [{"name": "v1alpha1", "served": True, "storage": True, "schema": schema}],
    }
    plane.call("POST", DEFINITION, {"metadata": {"name": "scaledobjects.keda.sh"}, "spec": spec})
    wait_until(lambda: b"scaledobjects" in plane.request("GET", "/apis/keda.sh/v1alpha1").body, "the definition")


class Keda:
    def __init__(self, plane: ControlPlane, name: str, wanted_cores: Callable[[], float], speed: float):
        self._plane, self._wanted_cores, self._speed = plane, wanted_cores, speed
        self._spec = plane.call("GET", f"/apis/keda.sh/v1alpha1/namespaces/default/scaledobjects/{name}")["spec"]
        self._trigger = self._spec["triggers"][0]["metadata"]
        query = r'max\(max_over_time\(holdfast_wanted_cores\{namespace="default"\}\[(\d+)s\]\)\) \* ([\d.]+)'
        self._window, self._share = map(float, re.findall(query, self._trigger["query"])[0])
        self.value = 0.0
        self._closing, self._thread = threading.Event(), threading.Thread(target=self._poll)

    def __enter__(self) -> Self:
        self._serve_metric()
        self._make_autoscaler()
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._closing.set()
        self._thread.join()
        self._server.shutdown()
        self._server.server_close()

    def _poll(self) -> None:
        scale = f"/apis/apps/v1/namespaces/default/deployments/{self._spec['scaleTargetRef']['name']}/scale"
        samples: list[tuple[float, float]] = []
        last_active = time.monotonic() * self._speed
        while not self._closing.wait(self._spec["pollingInterval"] / self._speed):
            now = time.monotonic() * self._speed
            samples = [it for it in samples if it[0] > now - self._window] + [(now, self._wanted_cores())]
            self.value = max(cores for _, cores in samples) * self._share
            last_active = now if self.value > 0 else last_active
            replicas = self._plane.call("GET", scale)["spec"].get("replicas", 0)
            if self.value > 0 and replicas == 0:
                self._plane.call("PATCH", scale, {"spec": {"replicas": 1}})
            elif replicas and self._spec["minReplicaCount"] == 0 and now - last_active > self._spec["cooldownPeriod"]:
                self._plane.call("PATCH", scale, {"spec": {"replicas": 0}})

    def _make_autoscaler(self) -> None:
        behavior = self._spec["advanced"]["horizontalPodAutoscalerConfig"]["behavior"]
        for rules in behavior.values():
            rules["stabilizationWindowSeconds"] = round(rules["stabilizationWindowSeconds"] / self._speed)
            for policy in rules["policies"]:
                policy["periodSeconds"] = max(1, round(policy["periodSeconds"] / self._speed))
        target = {"type": self._spec["triggers"][0]["metricType"], "averageValue": self._trigger["threshold"]}
        spec = {
            "scaleTargetRef": {"apiVersion": "apps/v1", "kind": "Deployment"} | self._spec["scaleTargetRef"],
            "minReplicas": max(1, self._spec["minReplicaCount"]),
            "maxReplicas": self._spec["maxReplicaCount"],
            "metrics": [{"type": "External", "external": {"metric": {"name": "wanted"}, "target": target}}],
            "behavior": behavior,
        }
        path = "/apis/autoscaling/v2/namespaces/default/horizontalpodautoscalers"
        self._plane.call("POST", path, {"metadata": {"name": "keda"}, "spec": spec})

    def _serve_metric(self) -> None:
        keda, tls = self, self._plane.security.settings

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                path, answer = self.path.partition("?")[0], {}
                if path == f"/apis/{GROUP}/{VERSION}":
                    resource = {
                        "name": "wanted",
                        "namespaced": True,
                        "kind": "ExternalMetricValueList",
                        "verbs": ["get"],
                    }
                    answer = {"kind": "APIResourceList", "groupVersion": f"{GROUP}/{VERSION}", "resources": [resource]}
                elif path.endswith("/wanted"):
                    items = [{"metricName": "wanted", "value": f"{keda.value * 1000:.0f}m"}]
                    answer = {"kind": "ExternalMetricValueList", "apiVersion": f"{GROUP}/{VERSION}", "items": items}
                self.send_response(200 if answer else 404)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", str(len(body := json.dumps(answer).encode())))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_: object) -> None:
                pass

        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(str(tls["tls_cert"]), str(tls["tls_key"]))
        self._server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self._server.socket = context.wrap_socket(self._server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=self._server.serve_forever, daemon=True).start()
        service = {"metadata": {"name": "keda"}, "spec": {"type": "ExternalName", "externalName": "localhost"}}
        self._plane.call("POST", "/api/v1/namespaces/default/services", service)
        spec = {"group": GROUP, "version": VERSION, "groupPriorityMinimum": 100, "versionPriority": 100}
        spec |= {"service": {"namespace": "default", "name": "keda", "port": self._server.server_port}}
        registration = {"metadata": {"name": f"{VERSION}.{GROUP}"}, "spec": spec | {"insecureSkipTLSVerify": True}}
        self._plane.call("POST", "/apis/apiregistration.k8s.io/v1/apiservices", registration)
