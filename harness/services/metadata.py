"""The instance metadata services of three clouds, as far as reclaim notices and zones go, from their documentation."""

import json
import threading
import time
import uuid
from datetime import UTC, datetime, timedelta
from email.message import Message
from email.utils import format_datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Self
from urllib.parse import parse_qs, urlsplit

Answer = tuple[int, str]
ZONES = {"aws": "us-east-1b", "gcp": "us-central1-a", "azure": "2"}


class MetadataService:
    """`polls` counts the well-formed questions about notices. Like the real ones, it refuses any other."""

    def __init__(self, cloud: str):
        self.polls = 0
        self.recommends_rebalance = False
        # Beyond its hop limit, AWS's answer with a token never arrives.
        self.gives_token = True
        self.requires_token = True
        # While it is false, connections end without an answer, as they do for a new pod on GKE.
        self.is_up = True
        # Under Workload Identity, GKE's server has no word on preemption.
        self.has_workload_identity = False
        # More of AWS's items, by their path below meta-data/.
        self.items: dict[str, str] = {}
        # Azure answers five requests in any second, and counts the others here.
        self.throttled = 0
        self._answered: list[float] = []
        self._events: list[dict] = []
        self._lock = threading.Lock()
        self._closing = threading.Event()
        self.headers_seen: set[str] = set()
        self._answer = getattr(self, f"_{cloud}")
        self._deadline: datetime | None = None
        self._token, self._token_uses = "", 0

    def __enter__(self) -> Self:
        service = self

        class Handler(BaseHTTPRequestHandler):
            def answer(self) -> None:
                service.headers_seen.update(name.lower() for name in self.headers)
                if not service.is_up:
                    return
                if self.command == "PUT" and not service.gives_token:
                    service._closing.wait()
                    return
                url = urlsplit(self.path)
                with service._lock:
                    status, body = service._answer(f"{self.command} {url.path}", parse_qs(url.query), self.headers)
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body.encode())

            do_GET = do_PUT = answer

            def log_message(self, *_: object) -> None:
                pass

        self._server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._closing.set()
        self._server.shutdown()
        self._server.server_close()

    def give_notice(self, seconds: float) -> None:
        self._deadline = datetime.now(UTC) + timedelta(seconds=seconds)

    def schedule(self, kind: str, seconds: float, duration_seconds: int = -1) -> None:
        """Announces maintenance of this machine, in place of any that was announced before."""
        start = datetime.now(UTC) + timedelta(seconds=seconds)
        self._events = [_azure_event(kind, "workers_1", start) | {"DurationInSeconds": duration_seconds}]
        event = {"Code": kind, "State": "active", "NotBefore": f"{start:%-d %b %Y %T} GMT"}
        self.items["events/maintenance/scheduled"] = json.dumps([event])

    def _aws(self, request: str, _: dict, headers: Message) -> Answer:
        """IMDSv2, with tokens that expire after two uses."""
        if request == "PUT /latest/api/token":
            if not 1 <= int(headers.get("X-aws-ec2-metadata-token-ttl-seconds", 0)) <= 21600:
                return 400, ""
            self._token, self._token_uses = uuid.uuid4().hex, 2
            return 200, self._token
        if self.requires_token or "X-aws-ec2-metadata-token" in headers:
            if headers.get("X-aws-ec2-metadata-token") != self._token or not self._token_uses:
                return 401, ""
            self._token_uses -= 1
        if request == "GET /latest/meta-data/events/recommendations/rebalance" and self.recommends_rebalance:
            return 200, json.dumps({"noticeTime": datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")})
        if item := self.items.get(request.removeprefix("GET /latest/meta-data/")):
            return 200, item
        if request == "GET /latest/meta-data/placement/availability-zone":
            return 200, ZONES["aws"]
        if request != "GET /latest/meta-data/spot/instance-action":
            return 404, ""
        self.polls += 1
        if not self._deadline:
            return 404, "<html>404 - Not Found</html>"
        return 200, json.dumps({"action": "terminate", "time": self._deadline.strftime("%Y-%m-%dT%H:%M:%SZ")})

    def _gcp(self, request: str, _: dict, headers: Message) -> Answer:
        if headers.get("Metadata-Flavor") != "Google":
            return 403, ""
        if request == "GET /computeMetadata/v1/instance/zone":
            return 200, f"projects/123456789012/zones/{ZONES['gcp']}"
        if request != "GET /computeMetadata/v1/instance/preempted":
            return 404, ""
        self.polls += 1
        if self.has_workload_identity:
            return 404, "Not Found"
        return 200, "TRUE" if self._deadline else "FALSE"

    def _azure(self, request: str, query: dict, headers: Message) -> Answer:
        """There are always events that must not count: a neighbour's eviction, and a short freeze of our own."""
        if headers.get("Metadata") != "true" or "api-version" not in query:
            return 400, ""
        self._answered = [at for at in self._answered if at > time.monotonic() - 1]
        if len(self._answered) >= 5:
            self.throttled += 1
            return 429, ""
        self._answered.append(time.monotonic())
        if request == "GET /metadata/instance/compute/name" and query.get("format") == ["text"]:
            return 200, "workers_1"
        if request == "GET /metadata/instance/compute/zone" and query.get("format") == ["text"]:
            return 200, ZONES["azure"]
        if request != "GET /metadata/scheduledevents":
            return 404, ""
        self.polls += 1
        events = [("Preempt", "workers_12", datetime.now(UTC)), ("Freeze", "workers_1", datetime.now(UTC))]
        events += [("Preempt", "workers_1", self._deadline)] if self._deadline else []
        listed = [_azure_event(*it) for it in events] + self._events
        return 200, json.dumps({"DocumentIncarnation": len(listed), "Events": listed})


def _azure_event(kind: str, machine: str, not_before: datetime) -> dict:
    return {
        "EventId": str(uuid.uuid4()),
        "EventStatus": "Scheduled",
        "EventType": kind,
        "ResourceType": "VirtualMachine",
        "Resources": [machine],
        "NotBefore": format_datetime(not_before, usegmt=True),
        "Description": "",
        "EventSource": "Platform",
        "DurationInSeconds": -1,
    }
