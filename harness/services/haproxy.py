"""Debian's HAProxy with the settings of deploy/haproxy.cfg, unchanged."""

import csv
import socket
from collections.abc import Sequence
from pathlib import Path
from typing import Self
from urllib.parse import urlsplit

from .. import paths
from ..system.process import Process, free_port


class HAProxy:
    """Stands before the coordinators at three URLs. `tls` has the variables of the file that begin with TLS_."""

    def __init__(
        self, folder: Path, urls: Sequence[str], tls: dict[str, str] | None = None, address: str = "127.0.0.1"
    ):
        bind = f"{address}:{free_port()}"
        self.url = f"{'https' if tls else 'http'}://{bind}"
        self._folder, self._admin = folder, (address, free_port())
        servers = {f"COORDINATOR_{number}": urlsplit(url).netloc for number, url in enumerate(urls, 1)}
        self._env = {"BIND": bind, **servers, **(tls or {})}

    def __enter__(self) -> Self:
        more = self._folder / "haproxy-admin.cfg"
        more.write_text("global\n maxconn 400\n nbthread 1\n stats socket ipv4@{}:{}\n".format(*self._admin))
        command = [paths.tool("haproxy"), "-db", "-f", paths.ROOT / "deploy/haproxy.cfg", "-f", more]
        self._process = Process(command, self._folder / "haproxy.log", env=self._env)
        self._process.wait_for(lambda: self.states() == ["UP"] * 3, "its checks to pass")
        return self

    def __exit__(self, *_: object) -> None:
        self._process.kill()

    def states(self) -> list[str]:
        """Of each coordinator: UP, DOWN, or NOLB for one that is not ready. Empty until HAProxy has started."""
        try:
            with socket.create_connection(self._admin) as admin:
                admin.sendall(b"show stat\n")
                rows = list(csv.DictReader(admin.makefile()))
        except ConnectionRefusedError:
            return []
        return [row["status"] for row in rows if row["svname"].startswith("coordinator")]
