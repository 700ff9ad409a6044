"""A gateway that stops one chosen request, either before its server has seen it or after."""

import re
import threading

from .gateway import Action, Answer, Gateway, Request


class Catch:
    """The next request whose method and path match. If it is stopped `before`, it reaches the server on `release`."""

    def __init__(self, pattern: str, when: str, body: bytes):
        self.pattern, self.when, self.body = re.compile(pattern), when, body
        self.caught, self._released, self._done = threading.Event(), threading.Event(), threading.Event()
        self._answers = True
        self._signature: str | None = None

    def wait(self) -> None:
        assert self.caught.wait(120), f"no request matched {self.pattern}"

    def release(self, *, answer: bool = True) -> None:
        """Returns once the server has dealt with it. Without `answer`, its sender's connection just ends."""
        self._answers = answer
        self._released.set()
        assert self._done.wait(120)

    def _carry(self, request: Request) -> Answer | None:
        self._stop("before")
        answer = request.forward()
        self._stop("after")
        self._done.set()
        return answer if self._answers else None

    def _is_copy(self, request: Request) -> bool:
        """A node sends a stalled request to the store again, with the same signature. That would get past the trap."""
        return not self._done.is_set() and self._signature is not None and self._signature == request.signature

    def _carry_copy(self, request: Request) -> Answer | None:
        self._done.wait()
        answer = request.forward()
        return answer if self._answers else None

    def _stop(self, when: str) -> None:
        if self.when == when:
            self.caught.set()
            self._released.wait()


class Trap(Gateway):
    """It keeps no record of requests, so it may stand before a store."""

    down = False
    _catch: Catch | None = None
    _held: tuple[Catch, ...] = ()

    def __init__(self, upstream: str):
        super().__init__(upstream)
        self._passed_puts: set[str] = set()

    def catch(self, pattern: str, when: str, *, body: bytes = b"") -> Catch:
        """Its body must also contain `body`. A late copy of a PUT that has passed already is not caught."""
        self._catch = catch = Catch(pattern, when, body)
        return catch

    def _action_for(self, request: Request) -> Action:
        if self.down:
            return lambda _: Answer(503)
        with self._lock:
            if original := next((held for held in self._held if held._is_copy(request)), None):
                return original._carry_copy
            catch = self._catch
            is_match = catch and catch.pattern.search(f"{request.method} {request.path}") and catch.body in request.body
            if not (catch and is_match) or request.signature in self._passed_puts:
                if request.method == "PUT" and request.signature:
                    self._passed_puts.add(request.signature)
                return Request.forward
            catch._signature = request.signature
            self._catch, self._held = None, (*self._held, catch)
        return catch._carry
