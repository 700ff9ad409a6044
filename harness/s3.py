"""A real S3 service: SeaweedFS, with every object on two of its three volume servers."""

import shutil
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self

import boto3
import botocore.config
import botocore.exceptions

from .paths import tool
from .process import Process, free_port

BUCKET = "holdfast"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "holdfast", "AWS_SECRET_ACCESS_KEY": "not-a-secret"}


def s3_env(endpoint: str) -> dict[str, str]:
    return {**CREDENTIALS, "AWS_ENDPOINT_URL": endpoint, "AWS_REGION": "us-east-1", "AWS_ALLOW_HTTP": "true"}


class S3:
    """Nodes need `env`. `volumes` are the processes that hold the replicas."""

    def __init__(self, folder: Path, *, address: str = "127.0.0.1", volumes: int = 3, cpus: list[int] | None = None):
        self._folder, self._address, self._volume_count, self._cpus = folder, address, volumes, cpus
        self._port = free_port()
        self._processes: list[Process] = []
        self.endpoint = f"http://{address}:{self._port}"
        self.env = s3_env(self.endpoint)
        self.volumes: list[Process] = []
        self.client = boto3.client(
            "s3",
            endpoint_url=self.endpoint,
            region_name=self.env["AWS_REGION"],
            aws_access_key_id=CREDENTIALS["AWS_ACCESS_KEY_ID"],
            aws_secret_access_key=CREDENTIALS["AWS_SECRET_ACCESS_KEY"],
            config=botocore.config.Config(retries={"total_max_attempts": 1}, proxies={}),
        )

    def __enter__(self) -> Self:
        port, grpc = free_port(), free_port()
        master = f"-master={self._address}:{port}.{grpc}"
        sizes = ["-defaultReplication=001", "-volumeSizeLimitMB=4096"]
        self._start("master", "master", "-mdir=.", "-peers=none", "-telemetry=false", *sizes, port=port, grpc=grpc)
        for number in range(self._volume_count):
            room = ["-dir=.", "-max=64", "-minFreeSpace=64MiB"]
            self.volumes.append(self._start(f"volume-{number}", "volume", master, *room))
        port, grpc = free_port(), free_port()
        self._start("filer", "filer", master, "-defaultStoreDir=.", "-localSocket=filer.sock", port=port, grpc=grpc)
        options = [f"-filer={self._address}:{port}.{grpc}", "-port.iceberg=0", "-port.lance=0", "-localSocket=s3.sock"]
        self._start("gateway", "s3", *options, port=self._port).wait_for(self._takes_writes, "S3 took a write")
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()
            shutil.rmtree(process.log.parent, ignore_errors=True)

    def new_url(self) -> str:
        """A prefix that nobody else uses, for --store or --tables."""
        return f"s3://{BUCKET}/{uuid.uuid4().hex[:12]}"

    def upload(self, folder: Path, url: str | None = None) -> str:
        """Copies a folder of tables, and returns its URL."""
        url = url or self.new_url()

        def put(file: Path) -> None:
            self.client.upload_file(str(file), BUCKET, f"{_key(url)}/{file.relative_to(folder)}")

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(put, (path for path in folder.rglob("*") if path.is_file())))
        return url

    def objects(self, url: str) -> dict[str, int]:
        """The size of each object below the URL, by its path from there."""
        prefix = f"{_key(url)}/"
        listing = self.client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=prefix)
        return {item["Key"].removeprefix(prefix): item["Size"] for page in listing for item in page.get("Contents", [])}

    def _start(self, name: str, role: str, *options: str, port: int | None = None, grpc: int | None = None) -> Process:
        ports = [f"-port={port or free_port()}", f"-port.grpc={grpc or free_port()}"]
        command = [tool("weed"), "-logtostderr", role, f"-ip={self._address}", *ports, *options]
        process = Process(command, self._folder / name / "weed.log", env=CREDENTIALS, cpus=self._cpus)
        self._processes.append(process)
        return process

    def _takes_writes(self) -> bool:
        try:
            if not self.client.list_buckets()["Buckets"]:
                self.client.create_bucket(Bucket=BUCKET)
            self.client.put_object(Bucket=BUCKET, Key="ready", Body=bytes(4096))
        except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
            return False
        return True


def _key(url: str) -> str:
    return url.removeprefix(f"s3://{BUCKET}/")
