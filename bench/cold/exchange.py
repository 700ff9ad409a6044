"""Passes folders of files straight between the machines that prepare the rig, so that no one machine carries all."""

import functools
import http.server
import json
import shutil
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self

from harness.system.process import wait_until

PORT = 9100
PATIENCE_SECONDS = 900


class Exchange:
    """Each machine serves what it has published until all the others have left too. A host may be `name:port`."""

    def __init__(self, hosts: list[str], index: int, folder: Path):
        self.index, self.count, self.folder = index, len(hosts), folder
        self._hosts = [host if ":" in host else f"{host}:{PORT}" for host in hosts]
        self._left: set[str] = set()

    def __enter__(self) -> Self:
        left = self._left

        class Handler(http.server.SimpleHTTPRequestHandler):
            def do_POST(self) -> None:
                self.send_response(204)
                self.end_headers()
                left.add(self.path)

            def log_message(self, *_: object) -> None:
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 1024

        host, port = self._hosts[self.index].split(":")
        self._server = Server((host, int(port)), functools.partial(Handler, directory=str(self.folder / "out")))
        threading.Thread(target=self._server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, failure: type | None, *_: object) -> None:
        if failure is None:
            for host in self._hosts:
                urllib.request.urlopen(f"http://{host}/{self.index}", b"", timeout=60).close()
            wait_until(lambda: len(self._left) == self.count, "the other machines finished", PATIENCE_SECONDS)
        self._server.shutdown()
        self._server.server_close()

    def outgoing(self, name: str) -> Path:
        """The folder to fill before `publish`. Files below `bucket=N` go to machine N, and the others to all."""
        (folder := self.folder / "out" / name).mkdir(parents=True, exist_ok=True)
        return folder

    def publish(self, name: str) -> None:
        folder = self.outgoing(name)
        (folder / "list.new").write_text(json.dumps([str(it.relative_to(folder)) for it in folder.rglob("*.parquet")]))
        (folder / "list.new").rename(folder / "list")

    def collect(self, name: str) -> Path:
        """Waits for every machine's files for this one. Returns a folder with a folder for each sender."""
        into = self.folder / "in" / name

        def has_fetched(sender: int) -> bool:
            url = f"http://{self._hosts[sender]}/{name}"
            try:
                with urllib.request.urlopen(f"{url}/list", timeout=60) as reply:
                    files = [it for it in json.load(reply) if "bucket=" not in it or f"bucket={self.index}/" in it]
                for file in files:
                    (path := into / str(sender) / file).parent.mkdir(parents=True, exist_ok=True)
                    with urllib.request.urlopen(f"{url}/{file}", timeout=60) as reply, open(path, "wb") as copy:
                        shutil.copyfileobj(reply, copy)
            except OSError:
                return False
            return True

        def fetch(sender: int) -> None:
            wait_until(lambda: has_fetched(sender), f"{self._hosts[sender]} gave {name}", PATIENCE_SECONDS, 0.2)

        with ThreadPoolExecutor(8) as pool:
            # Each begins with itself, so that not all ask the same machine at once.
            list(pool.map(fetch, [(self.index + n) % self.count for n in range(self.count)]))
        return into
