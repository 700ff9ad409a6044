"""Coordinators tell workers of each other over their links. A worker asks for the list only when it hears from none."""

import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from harness import Client
from harness.system.process import wait_until


class Balancer(ThreadingHTTPServer):
    """An address to join at, which passes a worker's requests for the list on to one coordinator, and counts them."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Relay)
        self.url, self.target, self.requests = f"http://127.0.0.1:{self.server_port}", None, 0


class Relay(BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path != "/v1/coordinators":
            return self.send_error(404)
        self.server.requests += 1
        with urllib.request.urlopen(self.server.target.url + self.path, timeout=5) as reply:
            body = reply.read()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


@pytest.fixture
def balancer():
    with Balancer() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def test_a_worker_learns_of_coordinators_without_asking_until_all_fall_silent(new_cluster, tables, balancer):
    cluster = new_cluster(tables)
    balancer.target = first = cluster.add_coordinator()
    worker = cluster.add_worker(join=balancer.url)
    cluster.wait_ready()

    def is_found_without_asking() -> bool:
        """A busy machine may make the coordinators seem silent for a moment, so it need not hold for each."""
        before, new = balancer.requests, cluster.add_coordinator()
        cluster.wait_ready()
        # A worker that asks does so each second, of each address in turn.
        time.sleep(4)
        new.kill()
        return balancer.requests == before

    wait_until(is_found_without_asking, "a coordinator to be found without a request")

    first.freeze()
    balancer.target = cluster.add_coordinator()
    wait_until(lambda: worker.id in Client([balancer.target.url]).nodes(), "the worker to ask again")
