"""Loses or damages the outputs that workers have saved in the store, which the engine promises to make again."""

import time

from check.bucket import Bucket
from check.cluster.schedule import Fault
from check.journal import now
from check.plan import Plan


class Vandal:
    def __init__(self, plan: Plan):
        self._bucket = Bucket(plan)

    def suffer(self, fault: Fault) -> bool:
        spoilt = set()
        while now() < fault.at + fault.seconds:
            time.sleep(0.05)
            keys = set(self._bucket.newest("store/outputs/", 30)) - spoilt
            spoilt |= {key for key in keys if self._bucket.spoil(key, lose=fault.action == "lost")}
        return bool(spoilt)
