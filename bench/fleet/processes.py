"""Programs that outlive the command that started them. A file for each lets later commands find it."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import urllib.request
from collections.abc import Sequence
from dataclasses import asdict, dataclass
from pathlib import Path

# Without a proxy, since every address is one of the fleet's own.
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass(frozen=True)
class Process:
    """A node or a service. It has what a `Reclaimer` needs of a node."""

    role: str
    slot: int
    url: str
    pid: int
    # In clock ticks since the machine started. It guards against a pid that has been used again.
    started: int
    folder: str
    host = None

    @property
    def id(self) -> str:
        return f"{self.role}-{self.slot}-{self.pid}"

    def stat(self) -> list[str]:
        """The fields of /proc/PID/stat that follow the name. There are none once the process has ended."""
        fields = _stat(self.pid)
        return fields if fields and fields[0] != "Z" and int(fields[19]) == self.started else []

    @property
    def alive(self) -> bool:
        return bool(self.stat())

    @property
    def is_frozen(self) -> bool:
        return self.stat()[:1] == ["T"]

    def notice(self, seconds: float) -> None:
        OPENER.open(f"{self.url}/v1/notice", json.dumps({"seconds": seconds}).encode(), timeout=2).close()

    def freeze(self) -> None:
        self.signal(signal.SIGSTOP)

    # Nobody sees the connections of a frozen process close.
    vanish = freeze

    def thaw(self) -> None:
        self.signal(signal.SIGCONT)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        shutil.rmtree(self.folder, ignore_errors=True)

    def signal(self, number: int) -> None:
        if self.alive:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, number)


class Processes:
    """Those of one machine, which all get the same variables, and are all of one `kind`."""

    def __init__(self, folder: Path, env: dict[str, str], kind: type[Process] = Process) -> None:
        self._records, self.logs, self._env, self._kind = folder / "processes", folder / "logs", env, kind
        for made in (self._records, self.logs):
            made.mkdir(parents=True, exist_ok=True)

    def start(self, role: str, slot: int, command: Sequence[object], folder: Path, url: str = "") -> Process:
        """`folder` is the program's own, and is deleted when that is killed."""
        folder.mkdir(parents=True, exist_ok=True)
        with open(self.logs / f"{role}-{slot}.log", "ab") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            child = subprocess.Popen([*map(str, command)], env=self._env, start_new_session=True, **streams)  # type: ignore[call-overload]
        process = self._kind(role, slot, url, child.pid, int(_stat(child.pid)[19]), str(folder))
        # The meter reads these files at any moment.
        (draft := self._records / f"{process.id}.draft").write_text(json.dumps(asdict(process)))
        draft.rename(draft.with_suffix(".json"))
        return process

    def running(self, role: str = "*") -> list[Process]:
        """The oldest first."""
        known = (self._kind(**json.loads(file.read_text())) for file in self._records.glob(f"{role}-*.json"))
        return sorted((process for process in known if process.alive), key=lambda process: process.started)


def _stat(pid: int) -> list[str]:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    return []
