"""A program that is kept running, and the faults that any program can suffer."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from check.cluster.schedule import Fault
from check.journal import now

# A crawling program stands still and runs by turns, too briefly to miss a heartbeat.
# One that is throttled runs for 30% of the time.
TURNS_SECONDS = {"crawl": (0.19, 0.01), "throttle": (0.07, 0.03)}


def program(name: str) -> str:
    """One that is installed beside this Python, or else on the PATH."""
    return shutil.which(name, path=Path(sys.executable).parent) or name


class Process:
    def __init__(self, command: list[str], folder: Path, log: Path, env: dict[str, str] | None = None):
        self.command = command
        self.folder = folder
        self.log = log
        self.env = os.environ | (env or {})
        # Held during a fault, so that nothing restarts the program early.
        self.lock = threading.Lock()
        self._child: subprocess.Popen | None = None

    def start(self, command: list[str] | None = None) -> None:
        self.folder.mkdir(parents=True, exist_ok=True)
        with self.log.open("ab") as log:
            log.write(f"--- started at {now():.3f}\n".encode())
            log.flush()
            self._child = subprocess.Popen(
                command or self.command, cwd=self.folder, env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def exit_code(self) -> int | None:
        return self._child.poll()

    def peak_memory(self) -> int:
        """In bytes, or 0 if it has ended."""
        with contextlib.suppress(OSError):
            if found := re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{self._child.pid}/status").read_text()):
                return int(found[1]) << 10
        return 0

    def signal(self, number: int) -> None:
        self._child.send_signal(number)

    def kill(self) -> None:
        if self._child:
            self._child.kill()
            self._child.wait()

    def suffer(self, fault: Fault) -> bool:
        """Plays the fault to its end. Returns whether it struck."""
        if fault.action == "freeze":
            self.signal(signal.SIGSTOP)
            time.sleep(fault.seconds)
            self.signal(signal.SIGCONT)
            return True
        if fault.action in TURNS_SECONDS:
            while now() < fault.at + fault.seconds:
                for number, seconds in zip((signal.SIGSTOP, signal.SIGCONT), TURNS_SECONDS[fault.action], strict=True):
                    self.signal(number)
                    time.sleep(seconds)
            return True
        self.kill()
        if fault.action == "empty disk":
            shutil.rmtree(self.folder)
        time.sleep(fault.seconds)
        self.start()
        return True
