"""The rig's SeaweedFS, as the benchmark uses it: one copy of each object, and tables in chunks of 1 MB."""

import contextlib
import json
import urllib.request
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import botocore.exceptions

from harness.services.s3 import BUCKET, s3_client


class Store:
    def __init__(self, env: Mapping[str, str], filer: str):
        self.client, self._filer = s3_client(env), filer

    def put_table_file(self, file: Path, key: str) -> None:
        """A gateway fetches whole chunks. With its own large ones, a short range would cost many times its size."""
        url = f"{self._filer}/buckets/{BUCKET}/{key}?maxMB=1&replication=000"
        with open(file, "rb") as body:
            headers = {"Content-Length": str(file.stat().st_size), "Content-Type": "application/octet-stream"}
            urllib.request.urlopen(urllib.request.Request(url, body, headers, method="PUT")).close()

    def put_tables(self, folder: Path) -> str:
        """Returns their URL."""
        files = list(folder.rglob("*.parquet"))
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self.put_table_file, files, (str(file.relative_to(folder.parent)) for file in files)))
        return f"s3://{BUCKET}/{folder.name}"

    def sizes(self, prefix: str, bucket: str = BUCKET) -> dict[str, int]:
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix)
        return {item["Key"]: item["Size"] for page in pages for item in page.get("Contents", [])}

    def signed_urls(self, prefix: str) -> list[tuple[str, int]]:
        def sign(key: str) -> str:
            return self.client.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": key})

        return [(sign(key), size) for key, size in self.sizes(prefix).items()]

    def get(self, key: str, bucket: str = BUCKET) -> bytes:
        return self.client.get_object(Bucket=bucket, Key=key)["Body"].read()

    def put(self, key: str, body: bytes, bucket: str = BUCKET) -> None:
        self.client.put_object(Bucket=bucket, Key=key, Body=body)

    def renew_bucket(self, bucket: str, master: str) -> None:
        """Leaves it empty, with volumes on every machine: left alone, SeaweedFS would fill a few machines first."""

        def ask(path: str) -> dict:
            with urllib.request.urlopen(f"{master}/{path}") as reply:
                return json.loads(reply.read() or "{}")

        with contextlib.suppress(OSError):
            url = f"{self._filer}/buckets/{bucket}?recursive=true&skipChunkDeletion=true"
            urllib.request.urlopen(urllib.request.Request(url, method="DELETE")).close()
        with contextlib.suppress(OSError):
            ask(f"col/delete?collection={bucket}")
        with contextlib.suppress(botocore.exceptions.ClientError):
            self.client.create_bucket(Bucket=bucket)
        for centre in ask("dir/status")["Topology"]["DataCenters"]:
            for rack in centre["Racks"]:
                for node in rack["DataNodes"]:
                    place = f"dataCenter={centre['Id']}&rack={rack['Id']}&dataNode={node['Url']}"
                    ask(f"vol/grow?count=4&collection={bucket}&replication=000&{place}")
