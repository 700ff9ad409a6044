"""A cluster that `holdfast up` starts and keeps going."""

import contextlib
import json
import os
import signal
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Self

from .. import paths
from ..clients.client import Client
from ..system.process import Process
from .nodes import flags


class Up:
    """`settings` become flags of `up`. A second `Up` on the same folder carries on from the first."""

    def __init__(
        self,
        folder: Path,
        tables: Path | str | None = None,
        *,
        env: Mapping[str, str] | None = None,
        binary: Path = paths.BINARY,
        **settings: Any,
    ):
        self.folder = folder
        self._file = folder / "cluster.json"
        self._file.unlink(missing_ok=True)
        defaults = {"dir": folder, "tables": tables, "port": 0, "workers": 3, "worker_cores": 2}
        self.process = Process([binary, "up", *flags(defaults | settings)], folder / "up.log", env=env)
        self.process.wait_for(self._file.exists, "the cluster was ready")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.process.stop()

    def nodes(self, role: str | None = None) -> list[dict]:
        """The entries of cluster.json as it is now."""
        return [node for node in json.loads(self._file.read_text())["nodes"] if role in (None, node["role"])]

    def urls(self) -> list[str]:
        return [node["url"] for node in self.nodes("coordinator")]

    def client(self, **options: Any) -> Client:
        return Client(self.urls, **options)

    def kill_all(self) -> None:
        """`kill -9` of `up` and of every node, with no chance for any to react to another's death."""
        pids = [self.process.pid] + [node["pid"] for node in self.nodes()]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
        self.process.wait()
