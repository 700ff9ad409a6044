"""A machine's disk that flips bits in what its workers have written, which they promise to notice."""

import contextlib
import os
import random
import time
from pathlib import Path

from check.cluster.schedule import Fault
from check.journal import now

# A spill file lives for some milliseconds.
POLL_SECONDS = 0.01
# If every file were damaged, the first to be read would fail the task, and the later steps would never be tried.
SHARE = 0.3


class Disk:
    def __init__(self, data: Path, folder: str):
        self._data = data
        self._pattern = f"worker*/*/{folder}/*"

    def suffer(self, fault: Fault) -> bool:
        seen, struck = set(), False
        while now() < fault.at + fault.seconds:
            time.sleep(POLL_SECONDS)
            # Files come and go, and so do their folders.
            with contextlib.suppress(OSError):
                for path in set(self._data.glob(self._pattern)) - seen:
                    if path.stat().st_size:
                        seen.add(path)
                        struck |= random.random() < SHARE and _flip_a_bit(path)
        return struck


def _flip_a_bit(path: Path) -> bool:
    """Returns whether the file was still there afterwards."""
    with path.open("r+b", buffering=0) as file:
        content = file.read()
        if not content:
            return False
        at = random.randrange(len(content))
        os.pwrite(file.fileno(), bytes([content[at] ^ 1 << random.randrange(8)]), at)
        return os.fstat(file.fileno()).st_nlink > 0
