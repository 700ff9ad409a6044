"""A worker that can be made half alive, in each of the ways that machines are."""

import contextlib
import os
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from ..services.store_proxy import StoreProxy
from .nodes import Cluster, Node

# Opening a file below DISK waits while the file DISK.hung exists, and fails while DISK.failing does.
SHIM = r"""#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
#include <unistd.h>
#include <sys/syscall.h>
int open64(const char *path, int flags, ...) {
  va_list rest; va_start(rest, flags); int mode = va_arg(rest, int); va_end(rest);
  if (strstr(path, DISK "/") == path) {
    while (!access(DISK ".hung", F_OK)) usleep(50000);
    if (!access(DISK ".failing", F_OK)) { errno = EIO; return -1; }
  }
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""

# With the symptom that a coordinator should name.
ILLNESSES = {
    "refused by the store": "store",
    "cut off from the store": "store",
    "hung disk": "disk",
    "failing disk": "disk",
    "slow": "slow",
    "cut off from some peers": "peers",
}
# These fail nothing, and hold up whatever the worker has a part in.
SLOWNESSES = {"thin link": "link", "lossy link": "link", "30% of its CPU": "slow"}


def fragile_disk(disk: Path) -> dict[str, str]:
    """The environment of a node for which that folder is the DISK of `SHIM`."""
    library = disk.with_suffix(".so")
    compile = ["cc", "-shared", "-fPIC", f'-DDISK="{disk}"', "-o", library, "-xc", "-"]
    subprocess.run(compile, input=SHIM, text=True, check=True)
    return {"LD_PRELOAD": str(library)}


class Patient:
    """Adds a worker to a cluster that is on a `Network`. It reaches the store through `proxy`, if it has its own."""

    def __init__(self, cluster: Cluster, proxy: StoreProxy | None = None, **settings: Any):
        self._cluster, self._proxy = cluster, proxy
        self._disk = cluster.folder / "patient"
        usual = cluster.env["worker"]
        cluster.env["worker"] = {**(proxy.env if proxy else usual or {}), **fragile_disk(self._disk)}
        self.node = cluster.add_worker(data_dir=self._disk, **settings)
        cluster.env["worker"] = usual

    def suffering(self, illness: str) -> contextlib.AbstractContextManager:
        others = [worker for worker in self._cluster.workers if worker is not self.node]
        return {
            "refused by the store": self._refused,
            "cut off from the store": self._cut_from_store,
            "hung disk": lambda: self._flag(".hung"),
            "failing disk": lambda: self._flag(".failing"),
            "slow": lambda: crawling(self.node),
            "30% of its CPU": lambda: crawling(self.node, 0.015, 0.035),
            "thin link": self._thin_link,
            "lossy link": self._lossy_link,
            "cut off from some peers": lambda: self._cut_from(others[: max(len(others) // 2, 2)]),
        }[illness]()

    @contextlib.contextmanager
    def _refused(self) -> Iterator[None]:
        assert self._proxy
        self._proxy.set(refuse=True)
        yield
        self._proxy.set()

    @contextlib.contextmanager
    def _cut_from_store(self) -> Iterator[None]:
        assert self._proxy
        self._proxy.hold("/")
        yield
        self._proxy.release()

    @contextlib.contextmanager
    def _cut_from(self, peers: list) -> Iterator[None]:
        self._cluster.network.partition([self.node], peers)
        yield
        self._cluster.network.heal()

    @contextlib.contextmanager
    def _thin_link(self) -> Iterator[None]:
        self.node.host.cap_bandwidth(50)
        yield
        self.node.host.uncap_bandwidth()

    @contextlib.contextmanager
    def _lossy_link(self) -> Iterator[None]:
        self.node.host.lose_packets(10)
        yield
        self.node.host.lose_packets(0)

    @contextlib.contextmanager
    def _flag(self, suffix: str) -> Iterator[None]:
        flag = self._disk.with_suffix(suffix)
        flag.touch()
        yield
        flag.unlink()


@contextlib.contextmanager
def crawling(node: Node, runs_s: float = 0.005, rests_s: float = 0.095) -> Iterator[None]:
    """It runs and rests in turn, as under a container's quota."""
    cured = threading.Event()

    def throttle() -> None:
        while not cured.wait(runs_s):
            node.freeze()
            cured.wait(rests_s)
            node.thaw()

    throttling = threading.Thread(target=throttle)
    # On a busy machine it would otherwise wake late, and the node would run for longer.
    with ahead_of_other_programs():
        throttling.start()
    try:
        yield
    finally:
        cured.set()
        throttling.join()


@contextlib.contextmanager
def ahead_of_other_programs() -> Iterator[None]:
    """Nodes that are started meanwhile get their cores however busy the machine is, so none is slow by accident."""
    before = os.getpriority(os.PRIO_PROCESS, 0)
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, -20)
    try:
        yield
    finally:
        os.setpriority(os.PRIO_PROCESS, 0, before)
