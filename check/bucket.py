"""The check's own access to S3. It goes around the faulty proxies, and repeats each call until it succeeds."""

import contextlib
import random
import subprocess
import time

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from check.plan import BUCKET, Plan
from check.statements import CATALOG

PATIENCE_SECONDS = 240
WAREHOUSE = f"warehouse:s3://{BUCKET}/{CATALOG}"


def s3_env(endpoint: str) -> dict[str, str]:
    """The variables with which the engine reaches the bucket."""
    return {
        "AWS_ENDPOINT": endpoint,
        "AWS_ALLOW_HTTP": "true",
        "AWS_ACCESS_KEY_ID": "check",
        "AWS_SECRET_ACCESS_KEY": "check",
        "AWS_REGION": "us-east-1",
    }


def init_warehouse(plan: Plan) -> None:
    command, env = [str(plan.binary), "init", WAREHOUSE], s3_env(plan.url(plan.store, "s3"))
    _insist(lambda: subprocess.run(command, env=env, stdout=subprocess.DEVNULL, check=True))


class Bucket:
    def __init__(self, plan: Plan):
        # A write that was given up on could land after its successor, so the wait for an answer is long.
        config = Config(
            connect_timeout=2,
            read_timeout=PATIENCE_SECONDS,
            retries={"total_max_attempts": 1},
            request_checksum_calculation="when_required",
        )
        self._s3 = boto3.session.Session().client(
            "s3",
            endpoint_url=plan.url(plan.store, "s3"),
            aws_access_key_id="check",
            aws_secret_access_key="check",
            region_name="us-east-1",
            config=config,
        )

    def create(self) -> None:
        def attempt():
            if not any(bucket["Name"] == BUCKET for bucket in self._s3.list_buckets().get("Buckets", [])):
                self._s3.create_bucket(Bucket=BUCKET)

        _insist(attempt)

    def put(self, key: str, body: bytes) -> None:
        _insist(lambda: self._s3.put_object(Bucket=BUCKET, Key=key, Body=body))

    def get(self, key: str) -> bytes:
        return _insist(lambda: self._s3.get_object(Bucket=BUCKET, Key=key)["Body"].read())

    def delete(self, key: str) -> None:
        _insist(lambda: self._s3.delete_object(Bucket=BUCKET, Key=key))

    def keys(self, prefix: str, even_empty: bool = False) -> set[str]:
        pages = _insist(lambda: list(self._s3.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=prefix)))
        files = (entry for page in pages for entry in page.get("Contents", []) if not entry["Key"].endswith("/"))
        return {file["Key"] for file in files if file["Size"] or even_empty}

    def newest(self, prefix: str, most: int) -> list[str]:
        """Unlike the calls above, this and the next are tried only once."""
        with contextlib.suppress(BotoCoreError, ClientError):
            listed = self._s3.list_objects_v2(Bucket=BUCKET, Prefix=prefix).get("Contents", [])
            return [entry["Key"] for entry in sorted(listed, key=lambda entry: entry["LastModified"]) if entry["Size"]][
                -most:
            ]
        return []

    def spoil(self, key: str, lose: bool) -> bool:
        """Deletes an object, or flips a few of its bits."""
        with contextlib.suppress(BotoCoreError, ClientError):
            body = bytearray(self._s3.get_object(Bucket=BUCKET, Key=key)["Body"].read())
            for _ in range(8):
                body[random.randrange(len(body))] ^= 1
            if lose:
                self._s3.delete_object(Bucket=BUCKET, Key=key)
            else:
                self._s3.put_object(Bucket=BUCKET, Key=key, Body=bytes(body))
            return True
        return False


def _insist(call):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            return call()
        except (BotoCoreError, ClientError, subprocess.CalledProcessError):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)
