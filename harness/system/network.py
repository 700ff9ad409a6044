"""A closed network of hosts on this machine, for partitions and bandwidth caps. It needs root.

Inside `with Network()`, the calling thread, and every thread and process that it starts, lives in a new network
namespace with no way out. So tests cannot collide or reach a real address, and nothing is left to clean up. Servers
started before that are out of reach: start etcd and the store inside, on `Network.address` or on hosts.
"""

import ctypes
import ipaddress
import itertools
import os
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Protocol, Self

from ..paths import tool
from .process import Process

CLONE_NEWNET = 0x4000_0000
_libc = ctypes.CDLL(None, use_errno=True)


def _run(*command: str, script: str | None = None) -> None:
    subprocess.run(command, input=script, text=True, check=True)


def _checked(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), "cannot change network namespace, which needs root")


class Host:
    """A namespace, plugged into the bridge. Put `enter` before a command to run it there."""

    def __init__(self, number: int, folder: Path):
        self.address = str(ipaddress.ip_address(Network.address) + number)
        self._link = f"host{number}"
        self.holder = Process(["unshare", "--net", "sleep", "infinity"], folder / "network.log")
        ours, theirs = os.readlink("/proc/thread-self/ns/net"), f"/proc/{self.holder.pid}/ns/net"
        self.holder.wait_for(lambda: os.readlink(theirs) != ours, "it had a namespace")
        self.enter = ["nsenter", f"--net={theirs}"]
        plug = f"link add name {self._link} up master hub type veth peer name eth0 netns {self.holder.pid}"
        _run(tool("ip"), *plug.split())
        script = f"addr add {self.address}/16 dev eth0\nlink set eth0 up\nlink set lo up\n"
        _run(*self.enter, tool("ip"), "-batch", "-", script=script)
        self._nft("add table ip faults\nadd chain ip faults input { type filter hook input priority 0; }")

    def unplug(self) -> None:
        _run(tool("ip"), "link", "set", self._link, "nomaster")

    def cap_bandwidth(self, mbit_per_second: int) -> None:
        """In each direction."""
        bucket = f"root tbf rate {mbit_per_second}mbit burst 256kb latency 100ms".split()
        _run(tool("tc"), "qdisc", "replace", "dev", self._link, *bucket)
        _run(*self.enter, tool("tc"), "qdisc", "replace", "dev", "eth0", *bucket)

    def uncap_bandwidth(self) -> None:
        _run(tool("tc"), "qdisc", "del", "dev", self._link, "root")
        _run(*self.enter, tool("tc"), "qdisc", "del", "dev", "eth0", "root")

    def lose_packets(self, percent: int) -> None:
        """In each direction, of packets of a wire's size. 0 ends it."""
        for enter, link in (([], self._link), (self.enter, "eth0")):
            _run(*enter, tool("ip"), "link", "set", link, "gso_max_segs", "1" if percent else "65535")
            script = f"add table netdev {link}\ndelete table netdev {link}\n"
            if percent:
                script += f"add table netdev {link}\n"
                script += f"add chain netdev {link} in {{ type filter hook ingress device {link} priority 0; }}\n"
                script += f"add rule netdev {link} in meta protocol ip numgen random mod 100 < {percent} drop\n"
            _run(*enter, tool("nft"), "-f", "-", script=script)

    def received_bytes(self) -> int:
        """Returns how many bytes have arrived over its link."""
        counters = Path(f"/proc/{self.holder.pid}/net/dev").read_text()
        return int(counters.partition("eth0:")[2].split()[0])

    def ignore(self, addresses: Iterable[str]) -> None:
        """Drops what arrives from them. Dropping at the sender would tell it at once, as no real network does."""
        self._nft(f"add rule ip faults input ip saddr {{ {', '.join(addresses)} }} drop")

    def hear_all(self) -> None:
        self._nft("flush chain ip faults input")

    def _nft(self, script: str) -> None:
        _run(*self.enter, tool("nft"), "-f", "-", script=script + "\n")


class OnHost(Protocol):
    host: Host


class Network:
    # The caller's own, on the bridge. It is on no side of a partition, unless a host is told to `ignore` it.
    address = "10.213.0.1"

    def __init__(self, folder: Path):
        self._folder = folder
        self._hosts: list[Host] = []
        self._numbers = itertools.count(1)

    def __enter__(self) -> Self:
        self._outside = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        _checked(_libc.unshare(CLONE_NEWNET))
        # A bridge without an address of its own borrows a port's, and would change it as hosts come and go.
        bridge = "link add name hub address 02:00:00:00:00:01 up type bridge"
        _run(tool("ip"), "-batch", "-", script=f"link set lo up\n{bridge}\naddr add {self.address}/16 dev hub\n")
        return self

    def __exit__(self, *_: object) -> None:
        for host in self._hosts:
            host.holder.kill()
        _checked(_libc.setns(self._outside, CLONE_NEWNET))
        os.close(self._outside)

    def add_host(self) -> Host:
        host = Host(next(self._numbers), self._folder)
        self._hosts.append(host)
        return host

    def partition(self, left: Iterable[OnHost], right: Iterable[OnHost], *, one_way: bool = False) -> None:
        """Cuts two groups of nodes or etcd members apart. With `one_way`, left still hears right. Cuts add up."""
        left, right = [member.host for member in left], [member.host for member in right]
        for host in right:
            host.ignore(other.address for other in left)
        for host in [] if one_way else left:
            host.ignore(other.address for other in right)

    def heal(self) -> None:
        for host in self._hosts:
            host.hear_all()
