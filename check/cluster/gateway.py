"""The gateway before the REST catalog. It loses, repeats and delays requests, and makes up pages of errors."""

import json
import random
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from check.bucket import Bucket
from check.cluster.catalog import Answer, Catalog
from check.cluster.schedule import MISHAPS, Fault
from check.journal import Journal, now, sleep_until
from check.plan import BUCKET, Plan
from check.statements import FENCE, REST_CATALOG, REUSER

# The shares of requests that a fault strikes. Were it many that only read, few statements would get to their commits.
SHARE_OF_CHANGES, SHARE_OF_READS = 0.5, 0.1
LATE_SECONDS = (0.2, 20)
ERROR_PAGES = (408, 429, 500, 502, 503, 504)
REFUSALS = (403, 404, 409)
HANG_UP = (0, None)


class Gateway:
    def __init__(self, plan: Plan, journal: Journal):
        self._plan = plan
        self._journal = journal
        root, bucket = f"s3://{BUCKET}/", Bucket(plan)
        self._catalog = Catalog(root + REST_CATALOG, lambda file, body: bucket.put(file.removeprefix(root), body))
        self._fault: Fault | None = None
        self._struck = False
        server = _Server(("0.0.0.0", plan.port("catalog")), _Handler)
        server.gateway = self
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def suffer(self, fault: Fault) -> bool:
        self._fault, self._struck = fault, False
        time.sleep(fault.seconds)
        self._fault = None
        return self._struck

    def answer(self, sender: str, method: str, path: str, body: dict) -> Answer:
        def pass_on() -> Answer:
            answer = self._catalog.answer(method, path, body)
            if rename and answer[0] < 300:
                self._journal.add(event="rename made", t0=now(), **rename)
            return answer

        def pass_on_late() -> None:
            threading.Timer(random.uniform(*LATE_SECONDS), pass_on).start()

        fault, rename = self._fault, _rename(body)
        if source := rename["source"] if rename else _signed(path, body):
            machine = next((name for name, address in self._plan.machines.items() if address == sender), sender)
            self._journal.add(event="rename begun", t0=now(), source=source, machine=machine)
        if not (mishap := fault and self._mishap(fault, sender, method, body)):
            return pass_on()
        self._struck = True
        if rename:
            self._journal.add(event="rename struck", t0=now(), mishap=mishap, **rename)
        match mishap:
            case "stall":
                sleep_until(fault.at + fault.seconds)
            case "lost answers":
                pass_on()
            case "repeats":
                pass_on()
                return pass_on()
            case "late requests":
                pass_on_late()
            case "late repeats":
                pass_on_late()
                return pass_on()
            case "error pages":
                random.choice([pass_on, pass_on_late, lambda: None])()
                return random.choice(ERROR_PAGES), None
            case "refusals":
                self._journal.add(event="refusal", query=_author(body))
                random.choice([pass_on, pass_on_late, lambda: None])()
                return random.choice(REFUSALS), None
        return HANG_UP

    def _mishap(self, fault: Fault, sender: str, method: str, body: dict) -> str | None:
        if fault.action == "stall":
            return "stall" if sender == self._plan.machines[fault.others[0]] else None
        mishap = random.choice(MISHAPS) if fault.action == "mishaps" else fault.action
        # Were anything else refused, a statement might end with COMMIT_UNKNOWN, and then nothing is promised.
        if mishap == "refusals" and _author(body) in (None, FENCE):
            return None
        # No client of a REST catalog could use a name again safely if an answered rename were replayed later.
        if mishap == "late repeats" and (rename := _rename(body)) and REUSER in rename["source"]:
            return None
        return mishap if random.random() < (SHARE_OF_READS if method in ("GET", "HEAD") else SHARE_OF_CHANGES) else None


def _author(commit: dict) -> str | None:
    """The query whose snapshot a request adds, if it adds any."""
    snapshots = (update["snapshot"] for update in commit.get("updates", []) if update["action"] == "add-snapshot")
    return next((snapshot["summary"]["holdfast.query-id"] for snapshot in snapshots), None)


def _rename(request: dict) -> dict[str, str] | None:
    """The old and the new name, if the request is that of a RENAME. Those of CREATE and DROP have a private name."""
    names = {end: request[end]["name"] for end in ("source", "destination") if end in request}
    return names if names and "holdfast_private_" not in json.dumps(request) else None


def _signed(path: str, commit: dict) -> str | None:
    """The table or view, if the request sets the property with which a RENAME begins."""
    is_signature = any("holdfast.renamed-by" in update.get("updates", ()) for update in commit.get("updates", []))
    return path.rpartition("/")[2] if is_signature else None


class _Server(ThreadingHTTPServer):
    request_queue_size = 1024
    gateway: Gateway

    def handle_error(self, *_) -> None:
        """Coordinators die in the middle of their requests."""


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        code, body = answer = self.server.gateway.answer(self.client_address[0], self.command, self.path, request)
        if answer == HANG_UP:
            self.close_connection = True
            return
        page = f"<html><body><h1>{code}</h1></body></html>" if code >= 400 else ""
        content = (json.dumps(body) if body else page).encode()
        self.send_response(code)
        self.send_header("Content-Type", "application/json" if body else "text/html")
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)

    do_HEAD = do_POST = do_DELETE = do_GET

    def log_message(self, *_) -> None:
        pass
