"""What the store gives one machine with no engine in the way. All workers' machines must measure at the same time.

As a program, it reads a JSON list of `[url, size]` from its input and prints its rates as JSON. It needs nothing but
Python, and is cheap to start in each worker's network namespace.
"""

import http.client
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

# The megabytes of a range, and how many are read at once.
TRIALS = [(2, 32), (8, 8), (8, 32), (32, 8)]
SECONDS = 4


def rates(objects: list[tuple[str, int]], start_at: float) -> dict[str, float]:
    """Bytes a second in each trial. Trials begin at fixed times, so that machines whose clocks agree keep in step."""
    found = {}
    for number, (megabytes, streams) in enumerate(TRIALS):
        size = min(megabytes << 20, max(length for _, length in objects))
        large = [(url, length) for url, length in objects if length >= size]
        start = start_at + number * (SECONDS + 2)
        time.sleep(max(start - time.time(), 0))
        # The first second, in which connections get up to speed, is not counted.
        counted = (start + 1, start + 1 + SECONDS)
        with ThreadPoolExecutor(streams) as pool:
            reads = [pool.submit(_read, large, size, *counted) for _ in range(streams)]
        found[f"{streams} ranges of {megabytes} MiB"] = sum(read.result() for read in reads) / SECONDS
    return found


def _read(objects: list[tuple[str, int]], size: int, start: float, end: float) -> int:
    total, buffer = 0, bytearray(256 << 10)
    connection = http.client.HTTPConnection(urlsplit(objects[0][0]).netloc, timeout=60)
    while time.time() < end:
        url, length = random.choice(objects)
        at = random.randrange(length - size + 1)
        connection.request("GET", "/" + url.split("/", 3)[3], headers={"Range": f"bytes={at}-{at + size - 1}"})
        reply = connection.getresponse()
        while (count := reply.readinto(buffer)) and (now := time.time()) < end:
            total += count * (now >= start and reply.status == 206)
    connection.close()
    return total


def best(machines: list[dict[str, float]]) -> float:
    """The fleet's rate in the trial that suited it best."""
    totals = {trial: sum(machine[trial] for machine in machines) for trial in machines[0]}
    print("the store gives", "; ".join(f"{rate / 1e6:.0f} MB/s in {trial}" for trial, rate in totals.items()))
    return max(totals.values())


if __name__ == "__main__":
    print(json.dumps(rates(json.load(sys.stdin), float(sys.argv[1]))))
