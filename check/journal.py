"""Files of JSON lines, which is how clients and machines write down what happened."""

import json
import threading
import time
from pathlib import Path

_EPOCH = time.time() - time.monotonic()


def now() -> float:
    """Unix time that never goes back: the checkers order one process's requests by it."""
    return _EPOCH + time.monotonic()


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - now()))


class Journal:
    def __init__(self, path: Path):
        self.path = path
        self._file = path.open("a", buffering=1)
        self._lock = threading.Lock()

    def add(self, **event) -> dict:
        line = json.dumps(event, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)
        return event


def read(path: Path) -> list[dict]:
    with path.open() as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]
