"""Builds and steers the proxy in main.rs. It takes `rustc` alone, so a test never waits for the lock on target/."""

import hashlib
import subprocess
from pathlib import Path
from typing import Self
from urllib.parse import urlencode, urlsplit

from ...paths import CACHE, build_once
from ...system.process import Process, free_port
from ...system.wire import Connections, answers
from ..s3 import s3_client, s3_env

SOURCE = Path(__file__).with_name("main.rs")
# Time to first byte and throttling of a cloud object store on an ordinary day.
CLOUD = {"median_ms": 25, "p99_ms": 200, "throttle": 0.002}


class StoreProxy:
    """Nodes that get this `env`, in place of the S3 service's, meet the conditions that `set` gave last."""

    def __init__(self, folder: Path, upstream: str, *, address: str = "127.0.0.1", port: int | None = None):
        self._listen = f"{address}:{port or free_port()}"
        self._folder, self._upstream = folder, urlsplit(upstream).netloc
        self.endpoint = f"http://{self._listen}"
        self.env = s3_env(self.endpoint)

    def __enter__(self) -> Self:
        self._process = Process([_binary(), self._listen, self._upstream], self._folder / "store-proxy.log")
        self._process.wait_for(lambda: answers(self.endpoint, "/_proxy"), "the proxy listened")
        return self

    def __exit__(self, *_: object) -> None:
        self._process.kill()

    def set(
        self,
        *,
        median_ms: float = 0,
        p99_ms: float = 0,
        throttle: float = 0,
        down: bool = False,
        refuse: bool = False,
        stall_every: int = 0,
        bytes_per_s: float = 0,
        requests_per_s: float = 0,
        full: bool = False,
    ) -> None:
        """`throttle` is the share of requests that get a 503. While `down`, a request ends its connection.

        With `refuse` it gets a 403, as it would for a stale key or a wrong clock.
        With `stall_every`, one in so many reads of Parquet files stops for good half way through its body.
        `bytes_per_s` is for all connections together. While `full`, a write gets a 507.
        Requests beyond `requests_per_s` queue, but for a `HEAD` and those for Parquet files.
        """
        conditions = {"median_ms": median_ms, "p99_ms": p99_ms, "throttle": throttle, "down": int(down)}
        conditions |= {"refuse": int(refuse), "stall_every": stall_every, "bytes_per_s": bytes_per_s, "full": int(full)}
        conditions |= {"requests_per_s": requests_per_s}
        Connections().request("GET", self.endpoint, f"/_proxy?{urlencode(conditions)}")

    def hold(self, *texts: str) -> None:
        """Keeps just the requests whose path contains one of these waiting, which stops a query at a known point."""
        Connections().request("GET", self.endpoint, f"/_proxy/hold?{','.join(texts)}")

    def mirror(self, url: str, folder: Path) -> None:
        """Serves reads below the s3:// URL from its original in `folder`, at a fraction of the S3 service's CPU time.

        They meet all conditions but `bytes_per_s`. The folder's files must not change.
        """
        place, client = urlsplit(url), s3_client(s3_env(f"http://{self._upstream}"))
        for file in folder.rglob("*.parquet"):
            key = f"{place.path.strip('/')}/{file.relative_to(folder)}"
            e_tag = client.head_object(Bucket=place.netloc, Key=key)["ETag"].strip('"')
            Connections().request("GET", self.endpoint, f"/_proxy/mirror?/{place.netloc}/{key},{e_tag},{file}")

    def release(self) -> None:
        self.hold()

    def count(self, name: str) -> int:
        return self.counters().get(name, 0)

    def counters(self) -> dict[str, int]:
        return proxy_counters(self.endpoint)


def proxy_counters(endpoint: str) -> dict[str, int]:
    """Requests by method (GET, PUT, LIST, ...); "throttled", "dropped", "stalled", "held" and "held TEXT"; bytes."""
    return Connections().request("GET", endpoint, "/_proxy").json()


def _binary() -> Path:
    def build(folder: Path) -> None:
        subprocess.run(["rustc", "-O", "--edition=2024", SOURCE, "-o", folder / "store-proxy"], check=True)

    version = hashlib.sha1(SOURCE.read_bytes()).hexdigest()[:8]
    return build_once(CACHE / f"store-proxy-{version}", build) / "store-proxy"
