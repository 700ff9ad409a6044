"""Child processes that never outlive us, free ports, and waiting for a state instead of sleeping."""

import contextlib
import functools
import os
import random
import resource
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")

_reserved_ports: list[socket.socket] = []
_reaper_lock = threading.Lock()


def wait_until(probe: Callable[[], T], what: str = "a condition", timeout: float = 120, interval: float = 0.02) -> T:
    """Returns the first true value of `probe`. The timeout only turns a hang into a failure, so it is generous."""
    deadline = time.monotonic() + timeout
    while not (value := probe()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout} s for {what}")
        time.sleep(interval)
    return value


def free_port() -> int:
    """A port that stays ours across restarts of a server.

    It lies below the range that the kernel hands out, and an abstract socket named after it keeps parallel tests off.
    """
    while True:
        port = random.SystemRandom().randrange(10_000, 32_000)
        claim = socket.socket(socket.AF_UNIX)
        try:
            claim.bind(f"\0holdfast-port-{port}")
            with socket.socket() as probe:
                probe.bind(("", port))
        except OSError:
            claim.close()
            continue
        _reserved_ports.append(claim)
        return port


@functools.cache
def _reaper() -> subprocess.Popen:
    """Leads the process group of all our children, and kills it when our end of its pipe closes, however we die."""
    return subprocess.Popen(["sh", "-c", "trap '' HUP; read _; kill -KILL 0"], stdin=subprocess.PIPE, process_group=0)


class Process:
    """A server with its output in a log file."""

    def __init__(
        self,
        command: Sequence[object],
        log: Path,
        *,
        env: Mapping[str, str] | None = None,
        cpus: Iterable[int] | None = None,
    ):
        self.log = log
        pin = ["taskset", "-c", ",".join(map(str, cpus))] if cpus else []
        log.parent.mkdir(parents=True, exist_ok=True)
        with _reaper_lock:
            group = _reaper().pid
        with open(log, "ab") as output:
            self._child = subprocess.Popen(
                [*pin, *map(str, command)],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                cwd=log.parent,
                env={**os.environ, **(env or {})},
                process_group=group,
            )
        self.pid = self._child.pid

    @property
    def alive(self) -> bool:
        return self._child.poll() is None

    def wait_for(self, probe: Callable[[], T], what: str, timeout: float = 120) -> T:
        """Like `wait_until`, but fails at once, with the log, if the process exits first. It may exit just after."""

        def checked() -> T:
            was_alive, value = self.alive, probe()
            if not (value or was_alive):
                raise RuntimeError(f"exited with {self._child.returncode} before {what}:\n{self.tail()}")
            return value

        return wait_until(checked, f"{what} (see {self.log})", timeout)

    def signal(self, number: int) -> None:
        self._child.send_signal(number)

    def limit_data(self, limit_bytes: int) -> None:
        resource.prlimit(self.pid, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))

    def wait(self, timeout: float = 120) -> int:
        return self._child.wait(timeout)

    def kill(self) -> None:
        self._child.kill()
        self._child.wait()

    def stop(self, timeout: float = 30) -> None:
        self.signal(signal.SIGTERM)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.wait(timeout)
        self.kill()

    def tail(self, lines: int = 30) -> str:
        return "\n".join(self.log.read_text(errors="replace").splitlines()[-lines:])


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def starved_seconds(pid: int) -> float:
    """How long its live threads have waited for a core, in all. A bound on its wall time may allow that much more."""
    nanoseconds = 0
    for schedstat in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):
            nanoseconds += int(schedstat.read_text().split()[1])
    return nanoseconds / 1e9


def memory_bytes(pid: int, field: str = "VmRSS") -> int:
    """Resident memory now, or with "VmHWM" the most that the process ever had."""
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(status[field].split()[0]) * 1024
