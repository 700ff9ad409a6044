"""Loses or damages the outputs that workers have saved in the store, which the engine promises to make again."""

import contextlib
import random
import time

from botocore.exceptions import BotoCoreError, ClientError

from check.bucket import Bucket
from check.cluster.schedule import Fault
from check.journal import now
from check.plan import BUCKET, Plan


class Vandal:
    def __init__(self, plan: Plan):
        self._s3 = Bucket(plan).s3

    def suffer(self, fault: Fault) -> bool:
        seen, struck = set(), 0
        while now() < fault.at + fault.seconds:
            time.sleep(0.05)
            with contextlib.suppress(BotoCoreError, ClientError):
                listed = self._s3.list_objects_v2(Bucket=BUCKET, Prefix="store/outputs/").get("Contents", [])
                new = [entry for entry in listed if entry["Key"] not in seen and entry["Size"]]
                for entry in sorted(new, key=lambda entry: entry["LastModified"])[-10:]:
                    seen.add(entry["Key"])
                    self._spoil(entry["Key"], fault.action)
                    struck += 1
        return struck > 0

    def _spoil(self, key: str, action: str) -> None:
        if action == "lost":
            self._s3.delete_object(Bucket=BUCKET, Key=key)
            return
        body = bytearray(self._s3.get_object(Bucket=BUCKET, Key=key)["Body"].read())
        for _ in range(8):
            body[random.randrange(len(body))] ^= 1
        self._s3.put_object(Bucket=BUCKET, Key=key, Body=bytes(body))
