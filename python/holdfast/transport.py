"""HTTP over several coordinators.

Every request may be repeated, and any coordinator answers for any query. So to survive a failover, a client only has to
send the same request to the next address.
"""

import contextlib
import functools
import json
import os
import queue
import random
import threading
import time
from collections.abc import Callable, Sequence

import urllib3
from urllib3.exceptions import HTTPError, NewConnectionError, ReadTimeoutError, SSLError

from . import errors

CONNECT_SECONDS = 3
# A coordinator answers a request for a page within 5 seconds, so one that is silent for longer is likely frozen.
# It doubles on every miss, for the request that really is slow.
FIRST_TIMEOUT_SECONDS = 8
# With another coordinator to go to, a request that has taken this long makes the client ask whether this one is there
# at all, and allow as long for that. It doubles too, in case they are all slow.
FIRST_PROBE_SECONDS = 0.5
# An address that has never answered, nor even taken a request, is more likely mistyped than failing over.
FIRST_ANSWER_SECONDS = 10
# Coordinators on spot machines come and go.
DISCOVER_EVERY_SECONDS = 60
TRY_ANOTHER = (429, 502, 503, 504)


class Transport:
    def __init__(self, urls: Sequence[str], token: str | None, tls_ca: str | None, retry_seconds: float):
        self._given = [(url if "://" in url else f"http://{url}").rstrip("/") for url in urls]
        self._urls, self._current = self._given, self._given[0]
        # Whose the addresses are that it has learnt. Another cluster, or a copy of this one, may come to have one.
        self._meant: dict[str, str] = {}
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._tls_ca = tls_ca
        self._pools: dict[int, urllib3.PoolManager] = {}
        self._retry_seconds = retry_seconds
        self._has_answered = False
        self._discover_at = 0.0

    @property
    def _pool(self) -> urllib3.PoolManager:
        """Processes that shared sockets after a fork would read each other's answers."""
        if (process := os.getpid()) not in self._pools:
            self._pools = {process: urllib3.PoolManager(maxsize=16, ca_certs=self._tls_ca)}
        return self._pools[process]

    def close(self) -> None:
        self._pool.clear()

    def request(
        self,
        method: str,
        path: str,
        body: dict | None = None,
        *,
        accept: str = "",
        stop: threading.Event | None = None,
        cluster: str | None = None,
    ) -> urllib3.BaseHTTPResponse:
        """Tries the coordinators in turn until one says yes or no, the time is up, or `stop` is set.

        With `cluster`, only the cluster of that id may act on the request.
        """
        stop = stop or threading.Event()
        started, timeout, probe = time.monotonic(), FIRST_TIMEOUT_SECONDS, FIRST_PROBE_SECONDS
        # A coordinator that is frozen, or behind a gateway, may get to it after another has said no.
        is_on_its_way, is_slow = False, False
        while True:
            pause = random.uniform(0.15, 0.5)
            refusal, silence = None, None
            for url in self._in_turn():
                try:
                    send = functools.partial(self._send, url, method, path, body, accept, timeout, cluster)
                    response = self._unless_silent(url, probe, send) if len(self._in_turn()) > 1 else send()
                except HTTPError as error:
                    probe *= 2 if isinstance(error, ReadTimeoutError) else 1
                    if isinstance(error, SSLError) and not self._has_answered:
                        raise errors.OperationalError(f"no trusted connection to {url}: {error}") from None
                    is_slow |= isinstance(error, ReadTimeoutError)
                    timeout *= 2 if isinstance(error, ReadTimeoutError) else 1
                    silence = silence or errors.OperationalError(f"no answer from {url}: {error}", retryable=True)
                    silence.is_unsettled = True
                    is_on_its_way |= not isinstance(error, NewConnectionError)
                    continue
                self._has_answered = True
                if response.status < 300:
                    self._current = url
                    return response
                if cluster and url in self._given and response.headers.get("Holdfast-Cluster", cluster) != cluster:
                    raise restored_meanwhile()
                refusal = _error(url, response)
                if response.status not in TRY_ANOTHER:
                    refusal.is_unsettled |= is_on_its_way and method == "PUT"
                    raise refusal
                is_on_its_way |= refusal.code is None
                if (seconds := response.headers.get("Retry-After", "")).isdigit():
                    pause = max(pause, int(seconds))
            is_there = self._has_answered or is_slow
            patience = self._retry_seconds if is_there else min(self._retry_seconds, FIRST_ANSWER_SECONDS)
            if time.monotonic() - started >= patience or stop.wait(pause):
                raise refusal or silence

    def try_once(self, method: str, path: str) -> dict | None:
        """For what is not worth a wait."""
        with contextlib.suppress(HTTPError, ValueError):
            response = self._send(self._current, method, path, None, "", CONNECT_SECONDS)
            return response.json() if response.status == 200 else None
        return None

    def discover(self) -> None:
        """Learns of the other coordinators, to have them when those that were given are gone."""
        if time.monotonic() >= self._discover_at and (answer := self.try_once("GET", "coordinators")):
            self._discover_at = time.monotonic() + DISCOVER_EVERY_SECONDS
            # A token that was meant for TLS never travels without it.
            scheme = self._current.partition("://")[0] + "://"
            found = [peer["url"] for peer in answer["coordinators"] if peer["url"].startswith(scheme)]
            if answer.get("cluster"):
                self._meant = {"Holdfast-Cluster": answer["cluster"]}
            self._urls = list(dict.fromkeys([*self._given, *found]))

    def _unless_silent(
        self, url: str, patience: float, send: Callable[[], urllib3.BaseHTTPResponse]
    ) -> urllib3.BaseHTTPResponse:
        """A request that is given up runs on to its timeout, in a thread that does not keep the program alive."""
        outcomes: queue.SimpleQueue = queue.SimpleQueue()

        def run() -> None:
            try:
                outcomes.put(send())
            except Exception as error:
                outcomes.put(error)

        threading.Thread(target=run, daemon=True).start()
        while True:
            try:
                outcome = outcomes.get(timeout=patience)
            except queue.Empty:
                try:
                    self._send(url, "GET", "health", None, "", patience)
                except HTTPError as error:
                    # A coordinator that has closed its port may still be answering the request.
                    if outcomes.empty() and not isinstance(error, NewConnectionError):
                        raise
                continue
            if isinstance(outcome, Exception):
                raise outcome
            return outcome

    def _in_turn(self) -> list[str]:
        return list(dict.fromkeys([self._current, *self._urls]))

    def _send(
        self,
        url: str,
        method: str,
        path: str,
        body: dict | None,
        accept: str,
        timeout: float,
        cluster: str | None = None,
    ) -> urllib3.BaseHTTPResponse:
        headers = self._headers | {"Accept": accept or "application/json", "Content-Type": "application/json"}
        if url not in self._given:
            headers |= self._meant
        if cluster:
            headers["Holdfast-Cluster"] = cluster
        return self._pool.request(
            method,
            f"{url}/v1/{path}",
            body=None if body is None else json.dumps(body),
            headers=headers,
            timeout=urllib3.Timeout(connect=CONNECT_SECONDS, read=timeout),
            retries=False,
            redirect=False,
        )


def restored_meanwhile() -> errors.Error:
    message = "the cluster was restored while this result was being read; read it again from its start"
    return errors.OperationalError(message, "OUTPUT_LOST", retryable=True)


def _error(url: str, response: urllib3.BaseHTTPResponse) -> errors.Error:
    try:
        error = errors.from_body(response.json()["error"])
        error.is_unsettled = response.status >= 500 or response.status in (401, 429)
    except (ValueError, KeyError, TypeError, AttributeError):
        message = f"{url} answered {response.status}, and not as Holdfast does"
        error = errors.OperationalError(message, retryable=response.status in TRY_ANOTHER)
        error.is_unsettled = True
    return error
