"""Machines made of a network namespace and a file system each, which can be cut off and lose their power."""

import contextlib
import fcntl
import os
import re
import signal
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

# ext4's way to stop dead, without flushing data or its journal.
EXT4_IOC_SHUTDOWN = 0x8004587D
NO_LOG_FLUSH = struct.pack("I", 2)
INSIDE = "CHECK_IN_SANDBOX"
# The packets that a poor link drops, in the words of nftables.
DROPPED = {
    "thin link": "limit rate over 500 kbytes/second burst 128 kbytes",
    "lossy link": "numgen random mod 100 < 10",
}


def enter() -> None:
    """Runs this program again in namespaces of its own, so that nothing that it makes or starts outlives it."""
    if INSIDE not in os.environ:
        unshare = ["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvpe("unshare", [*unshare, *sys.orig_argv], os.environ | {INSIDE: "1"})
    signal.signal(signal.SIGTERM, lambda *_: os._exit(1))
    _run("mount -t tmpfs tmpfs /run")
    _run("ip link add hub type bridge")
    _run("ip link set hub up")


class Box:
    def __init__(self, name: str, address: str):
        self.name = name
        self.address = address
        self.disk = Path("/run") / name
        self.program: subprocess.Popen | None = None
        self._command: list[str] = []
        # Not `ip netns exec`, whose copy of the mounts would keep another machine's disk alive through a power loss.
        self._inside = f"nsenter --net=/run/netns/{name}"
        self._power = threading.Lock()
        _run(f"ip netns add {name}")
        _run(f"ip link add {name} type veth peer name eth0 netns {name}")
        _run(f"ip link set {name} master hub up")
        _run(f"ip -n {name} address add {address}/24 dev eth0")
        _run(f"ip -n {name} link set eth0 up")
        _run(f"ip -n {name} link set lo up")

    def add_disk(self) -> None:
        self.disk.mkdir()
        _run(f"mkfs.ext4 -q {self.disk}.img 4G")
        self._mount()

    def boot(self, command: list[str]) -> None:
        self._command = command
        self.program = subprocess.Popen([*self._inside.split(), *command], start_new_session=True)

    def _kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.program.pid, signal.SIGKILL)
            self.program.wait()
            # This process is the first of its namespace, so the machine's orphans are now its children.
            with contextlib.suppress(ChildProcessError):
                while True:
                    os.waitpid(-self.program.pid, 0)

    def lose_power(self, seconds: float) -> bool:
        """Ends every program without a word to its peers, drops what was not synced, and boots again."""
        with self._power:
            _run(f"ip link set {self.name} nomaster")
            self._kill()
            disk = os.open(self.disk, os.O_RDONLY)
            fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH)
            os.close(disk)
            # A child that another thread is starting holds a copy of that descriptor for a moment.
            while subprocess.run(["umount", self.disk], stderr=subprocess.DEVNULL).returncode:
                time.sleep(0.1)
            time.sleep(seconds)
            self._mount()
            _run(f"ip link set {self.name} master hub")
            self.boot(self._command)
        return True

    def cut(self, name: str, others: list[str], one_way: bool, seconds: float) -> bool:
        """Drops packets from the others and, unless `one_way`, to them. Returns whether any were dropped."""
        peers = "{ " + ", ".join(others) + " }"
        chains = f"chain ingress {{ type filter hook input priority 0; ip saddr {peers} counter drop; }}\n"
        if not one_way:
            chains += f"chain egress {{ type filter hook output priority 0; ip daddr {peers} counter drop; }}\n"
        return self._drop(name, chains, seconds)

    def impair(self, name: str, port: int, link: str, seconds: float) -> bool:
        """Drops some of the packets that a port sends. Returns whether any were dropped."""
        rule = f"tcp sport {port} {DROPPED[link]} counter drop"
        return self._drop(name, f"chain egress {{ type filter hook output priority 0; {rule}; }}\n", seconds)

    def _drop(self, name: str, chains: str, seconds: float) -> bool:
        table = f"inet {name.replace('-', '_')}"
        nft = f"{self._inside} nft"
        _run(f"{nft} -f -", f"table {table} {{\n{chains}}}\n")
        time.sleep(seconds)
        counters = _run(f"{nft} list table {table}")
        _run(f"{nft} delete table {table}")
        return bool(re.search(r"packets [1-9]", counters))

    def _mount(self) -> None:
        _run(f"mount -o loop,discard {self.disk}.img {self.disk}")


def _run(command: str, text: str = "") -> str:
    return subprocess.run(command.split(), input=text, text=True, check=True, stdout=subprocess.PIPE).stdout
