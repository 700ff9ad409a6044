"""A real S3 service: SeaweedFS, with every object on two of its volume servers."""

import base64
import functools
import json
import os
import shutil
import socket
import uuid
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self
from urllib.parse import urlsplit

import boto3
import botocore.config
import botocore.exceptions

from ..paths import tool
from ..system.process import Process, free_port, wait_until
from ..system.wire import Connections
from .etcd import Member

BUCKET = "holdfast"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "holdfast", "AWS_SECRET_ACCESS_KEY": "not-a-secret"}

# For HTTP and for gRPC.
Ports = tuple[int, int]


def s3_env(endpoint: str) -> dict[str, str]:
    return {**CREDENTIALS, "AWS_ENDPOINT_URL": endpoint, "AWS_REGION": "us-east-1", "AWS_ALLOW_HTTP": "true"}


def s3_client(env: Mapping[str, str]):
    return boto3.client(
        "s3",
        endpoint_url=env.get("AWS_ENDPOINT_URL"),
        region_name=env.get("AWS_REGION"),
        aws_access_key_id=env.get("AWS_ACCESS_KEY_ID"),
        aws_secret_access_key=env.get("AWS_SECRET_ACCESS_KEY"),
        config=botocore.config.Config(signature_version="s3v4", retries={"total_max_attempts": 2}, proxies={}),
    )


def upload(client, folder: Path, url: str) -> None:
    place = urlsplit(url)

    def put(file: Path) -> None:
        client.upload_file(str(file), place.netloc, f"{place.path.strip('/')}/{file.relative_to(folder)}")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(put, (path for path in folder.rglob("*") if path.is_file())))


class _Seaweed:
    """The servers on one machine. The master places objects, the filer names them, and the gateway speaks S3."""

    def __init__(self, folder: Path, address: str, port: int, leader: str, master: Ports, filer: Ports):
        self._folder, self._address, self._port = folder, address, port
        self._leader, self._master, self._filer = leader, master, filer
        self._filer_host = leader
        self._processes: list[Process] = []
        self._replication = "001"
        self.endpoint = f"http://{address}:{port}"
        self.filer_url = f"http://{leader}:{filer[0]}"
        self._catalog_port = free_port()
        self.catalog_url = f"http://{address}:{self._catalog_port}"  # Iceberg REST
        self.env = s3_env(self.endpoint)
        self.client = s3_client(self.env)

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()
            shutil.rmtree(process.log.parent, ignore_errors=True)

    def _start_master(self) -> None:
        placement = [f"-defaultReplication={self._replication}", "-volumeSizeLimitMB=4096"]
        self._start("master", self._master, "-mdir=.", "-peers=none", "-telemetry=false", *placement)

    def _start_filer(self, env: Mapping[str, str] = {}) -> Process:
        options = [self._find("master"), "-defaultStoreDir=.", "-localSocket=filer.sock"]
        return self._start("filer", self._filer, *options, env=env)

    def _start_volume(self) -> Process:
        room = ["-dir=.", "-max=64", "-minFreeSpace=64MiB"]
        return self._start("volume", (free_port(), free_port()), self._find("master"), *room)

    def _start_gateway(self, *more: str) -> None:
        options = [self._find("filer"), f"-port.iceberg={self._catalog_port}", "-port.lance=0", "-localSocket=s3.sock"]
        self._gateway = self._start("s3", (self._port, free_port()), *options, *more)
        self._gateway.wait_for(self._takes_writes, "S3 took a write")

    def _find(self, role: str) -> str:
        host, (http, grpc) = (self._leader, self._master) if role == "master" else (self._filer_host, self._filer)
        return f"-{role}={host}:{http}.{grpc}"

    def _start(self, role: str, ports: Ports, *options: str, env: Mapping[str, str] = {}) -> Process:
        listen = [f"-ip={self._address}", f"-port={ports[0]}", f"-port.grpc={ports[1]}"]
        log = self._folder / f"{role}-{ports[0]}" / "weed.log"
        command = [tool("weed"), "-logtostderr", role, *listen, *options]
        self._processes.append(Process(command, log, env={**CREDENTIALS, **env}))
        return self._processes[-1]

    def _takes_writes(self) -> bool:
        try:
            if not self.client.list_buckets()["Buckets"]:
                self.client.create_bucket(Bucket=BUCKET)
            self.client.put_object(Bucket=BUCKET, Key="ready", Body=bytes(4096))
        except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
            return False
        return True


class S3(_Seaweed):
    """All of the service, on free ports. Nodes need `env`. `volumes` are the three processes that hold replicas."""

    def __init__(self, folder: Path, *, address: str = "127.0.0.1"):
        super().__init__(folder, address, free_port(), address, (free_port(), free_port()), (free_port(), free_port()))
        self.volumes: list[Process] = []

    def __enter__(self) -> Self:
        self._start_master()
        self._start_filer()
        self.volumes = [self._start_volume() for _ in range(3)]
        self._start_gateway()
        return self

    def new_url(self) -> str:
        """A prefix that nobody else uses, for --store or --tables."""
        return f"s3://{BUCKET}/{uuid.uuid4().hex[:12]}"

    def erase(self, url: str) -> None:
        """Deletes all below the URL, and gives deleted objects' disk space back if that is worth its seconds."""
        request = functools.partial(Connections().request, timeout=120)
        request("DELETE", self.filer_url, f"/buckets/{BUCKET}{urlsplit(url).path}/?recursive=true")
        if sum(file.stat().st_size for file in self._folder.glob("volume-*/*.dat")) > 300 << 20:
            request("GET", f"http://{self._address}:{self._master[0]}", "/vol/vacuum?garbageThreshold=0.5")

    def vend_credentials(self, endpoint: str) -> None:
        """From now on its catalog vends credentials, to be used at `endpoint`. Any earlier ones are void."""
        role = "arn:aws:iam::role/Tables"

        def allow(**statement: object) -> dict:
            return {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", **statement}]}

        key = base64.b64encode(os.urandom(32)).decode()
        trust = allow(Principal={"Federated": "iceberg-catalog"}, Action=["sts:AssumeRoleWithCredentials"])
        iam = {
            "sts": {"tokenDuration": "1h", "maxSessionLength": "12h", "issuer": "seaweedfs-sts", "signingKey": key},
            "policy": {"defaultEffect": "Deny", "storeType": "memory"},
            "policies": [{"name": "All", "document": allow(Action=["s3:*", "s3tables:*"], Resource=["*"])}],
            "roles": [{"roleName": "Tables", "roleArn": role, "attachedPolicies": ["All"], "trustPolicy": trust}],
        }
        (file := self._folder / "iam.json").write_text(json.dumps(iam))
        self._gateway.kill()
        self._start_gateway(f"-iam.config={file}", f"-iceberg.credentialRole={role}", f"-externalUrl={endpoint}")

    def upload(self, folder: Path, url: str | None = None) -> str:
        """Copies a folder of tables, and returns its URL."""
        upload(self.client, folder, url := url or self.new_url())
        return url

    def objects(self, url: str) -> dict[str, int]:
        """The size of each object below the URL, by its path from there."""
        prefix = f"{urlsplit(url).path.strip('/')}/"
        listing = self.client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=prefix)
        return {item["Key"].removeprefix(prefix): item["Size"] for page in listing for item in page.get("Contents", [])}


class S3Part(_Seaweed):
    """One machine's share of a service on two or more. Each holds replicas and is an endpoint, on port 8333."""

    MASTER_PORT, FILER_PORT = 9333, 8888
    # Several filers keep their names in an etcd on the first machine, apart from any ledger.
    ETCD_PORTS = (2479, 2480)

    def __init__(self, folder: Path, hosts: list[str], index: int, *, replicated: bool = True, filers: int = 1):
        master, filer = (self.MASTER_PORT, self.MASTER_PORT + 1), (self.FILER_PORT, self.FILER_PORT + 1)
        super().__init__(folder, hosts[index], 8333, hosts[0], master, filer)
        self._replication = self._replication if replicated else "000"
        self._filers, self._filer_host = filers, hosts[index % filers]

    def __enter__(self) -> Self:
        if self._address == self._leader:
            self._start_master()
        if self._address == self._filer_host:
            self._start_shared_filer() if self._filers > 1 else self._start_filer()
        self._start_volume()
        self._start_gateway()
        return self

    def _start_shared_filer(self) -> None:
        etcd = Member(self._folder / "etcd", "names", socket.gethostbyname(self._leader), None, self.ETCD_PORTS)
        if self._address == self._leader:
            etcd.start(f"{etcd.name}={etcd.peer_url}", "new")
            self._processes.append(etcd.process)
        for port in (self.MASTER_PORT, self.ETCD_PORTS[0]):
            wait_until(functools.partial(_listens, self._leader, port), "the store's first machine came up")
        settings = {"LEVELDB2_ENABLED": "false", "ETCD_ENABLED": "true", "ETCD_KEY_PREFIX": "w.", "ETCD_TIMEOUT": "10s"}
        settings["ETCD_SERVERS"] = f"{self._leader}:{self.ETCD_PORTS[0]}"

        def has_started() -> bool:
            filer = self._start_filer({f"WEED_{name}": value for name, value in settings.items()})
            wait_until(lambda: not filer.alive or _listens(self._address, self.FILER_PORT), "a filer listened")
            return filer.alive

        # A filer can die while it catches up with a peer.
        wait_until(has_started, "a filer stayed up")


def _listens(host: str, port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0
