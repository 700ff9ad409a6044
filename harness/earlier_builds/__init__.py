"""Archives of what earlier builds have stored, for tests that a later build opens all of it.

An archive holds the `--dir` of a killed `holdfast up`, and in `answers.json` what that build told its clients. If the
ledger was in etcd, its keys are in `etcd.json`. `python -m harness.earlier_builds` makes the archives of one build.
"""

import contextlib
import fcntl
import json
import shutil
import tarfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .. import paths
from ..clients.client import Client
from ..cluster.up import Up
from ..services.etcd import Etcd
from ..services.s3 import s3_env
from ..system.process import free_port
from ..system.wire import Connections

ARCHIVES = paths.ROOT / "tests/earlier_builds"
# Iceberg's metadata holds absolute paths, so an archive must be unpacked where it was made.
FOLDER = Path("/tmp/holdfast-upgrade")
ANSWERS, ETCD_KEYS = FOLDER / "answers.json", FOLDER / "etcd.json"
# A later build dials the nodes that an archive's ledger names. No other test listens on this loopback address.
HOST = "127.0.85.1"


@contextlib.contextmanager
def exclusive_folder() -> Iterator[None]:
    """Provides an empty `FOLDER`, and locks out every other process of this machine that wants it."""
    with open(FOLDER.with_suffix(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        shutil.rmtree(FOLDER, ignore_errors=True)
        FOLDER.mkdir()
        try:
            yield
        finally:
            shutil.rmtree(FOLDER, ignore_errors=True)


def start(binary: Path, etcd: Etcd | None, coordinators: int, **settings: int) -> Up:
    """Runs `holdfast up` on `FOLDER`, with one worker. `settings` are those of its coordinators."""
    env = s3_env(f"http://127.0.0.1:{free_port()}")
    env |= {f"HOLDFAST_{name.upper()}": str(value) for name, value in settings.items()}
    ledger = f"{etcd.url}/upgrade" if etcd else None
    return Up(FOLDER, binary=binary, env=env, host=HOST, ledger=ledger, coordinators=coordinators, workers=1)


def json_pages(client: Client, query: str) -> list[dict[str, Any]]:
    """Every page of a query's result, as the HTTP API gives it in JSON."""
    pages = [client.json_page(query, 0)]
    while not pages[-1]["last"]:
        pages.append(client.json_page(query, len(pages)))
    return pages


def json_rows(client: Client, sql: str, catalog: str = "local") -> list[list[Any]]:
    """Runs a statement in the schema that has the archive's tables, and returns its rows."""
    query = client.submit(sql, catalog=catalog, schema="shop")["id"]
    return [row for page in json_pages(client, query) for row in page["rows"]]


def pack(archive: Path, etcd: Etcd | None) -> None:
    """Archives what is durable in `FOLDER` and in `etcd`. Logs and workers' disks are left out."""
    if etcd:
        # A range from the zero byte to the zero byte is all keys.
        pairs = _call(etcd, "range", {"key": "AA==", "range_end": "AA=="})["kvs"]
        ETCD_KEYS.write_text(json.dumps([{"key": it["key"], "value": it.get("value", "")} for it in pairs]))
    with tarfile.open(archive, "w:xz") as tar:
        for name in ("ledger", "store", "tables", "warehouse", "bucket", "rest", ANSWERS.name, ETCD_KEYS.name):
            if (FOLDER / name).exists():
                tar.add(FOLDER / name, name, filter=_anonymous)
    print(f"{archive}: {archive.stat().st_size} bytes")


def unpack(archive: Path, etcd: Etcd | None) -> dict[str, Any]:
    """Fills `FOLDER` and `etcd`, and returns the answers that the earlier build gave."""
    with tarfile.open(archive) as tar:
        tar.extractall(FOLDER, filter="data")
    # The collector deletes some objects by their age, which must not depend on the day of the test.
    for path in FOLDER.rglob("*"):
        path.touch()
    if etcd:
        for pair in json.loads(ETCD_KEYS.read_text()):
            _call(etcd, "put", pair)
    answers: dict[str, Any] = json.loads(ANSWERS.read_text())
    return answers


def _anonymous(member: tarfile.TarInfo) -> tarfile.TarInfo:
    return member.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)


def _call(etcd: Etcd, method: str, body: dict[str, str]) -> Any:
    """Calls etcd's JSON gateway, where keys and values are in base64."""
    response = Connections().request("POST", etcd.members[0].url, f"/v3/kv/{method}", body)
    assert response.status == 200, response.body
    return response.json()
