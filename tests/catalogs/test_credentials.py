"""Signing in to SeaweedFS's REST catalog, and reading with nothing but the credentials that it vends."""

import contextlib
import re
from pathlib import Path
from urllib.parse import quote

import pyarrow as pa
import pytest
import requests
import zstandard

from harness import QueryFailed, wait_until
from harness.cluster import DISTRIBUTE
from harness.services.gateway import Answer, Gateway
from harness.services.s3 import CREDENTIALS, S3, s3_env
from harness.services.store_proxy import StoreProxy
from harness.tables.iceberg import NAMESPACE, data_files, rest_catalog

TABLE = f"lake.{NAMESPACE}.t"
# Nodes must not find the keys of whoever runs the tests.
NO_KEYS = {"AWS_ACCESS_KEY_ID": "nobody", "AWS_SECRET_ACCESS_KEY": "nothing"}


def write_table(catalog, files: int):
    table = catalog.create_table(f"{NAMESPACE}.t", pa.schema({"id": pa.int64()}))
    for first in range(0, files * 100, 100):
        table.append(pa.table({"id": range(first, first + 100)}))
    return table


def everything_in(folder: Path) -> list[bytes]:
    """Each file, and whatever Zstandard frames it holds."""
    found = []
    for file in folder.rglob("*"):
        with contextlib.suppress(OSError):
            found.append(contents := file.read_bytes())
            for frame in re.finditer(re.escape(zstandard.FRAME_HEADER), contents):
                found.append(zstandard.ZstdDecompressor().decompressobj().decompress(contents[frame.start() :]))
    return found


def test_each_catalog_signs_in_in_its_own_way(new_cluster, s3):
    catalog, url, env = rest_catalog(s3)
    write_table(catalog, 1)
    ways = {"oauth": "", "signed": "&signing-name=s3", "wrong": "", "nameless": ""}
    env |= s3.env | {"ICEBERG_CREDENTIAL_WRONG": "holdfast:wrong", "ICEBERG_CREDENTIAL_NAMELESS": ""}
    catalogs = {"catalog": [f"{name}={url}{options}" for name, options in ways.items()]}
    client = new_cluster(None, env=env, coordinator=catalogs).start(workers=1).client()
    forger = new_cluster(None, env=env | {"AWS_SECRET_ACCESS_KEY": "wrong"}, coordinator=catalogs).start(workers=0)

    for name in ("oauth", "signed"):
        assert client.query(f"SELECT count(*) FROM {name}.{NAMESPACE}.t").rows == [(100,)]
    for asker, name in [(client, "wrong"), (client, "nameless"), (forger.client(), "signed")]:
        with pytest.raises(QueryFailed, match=f"PERMISSION_DENIED: cannot use the Iceberg catalog {name}"):
            asker.query(f"SELECT count(*) FROM {name}.{NAMESPACE}.t")


@pytest.mark.parametrize("has_tables", [False, True])
def test_a_secret_that_names_no_catalog_goes_to_one_server_at_most(has_tables, new_cluster, iceberg_rest):
    with Gateway(iceberg_rest.url) as first, Gateway(iceberg_rest.url) as second, Gateway(iceberg_rest.url) as third:
        first.on(".", lambda request: Answer(307, headers=[("Location", third.url + request.path)]), 100)
        catalogs = {"catalog": [f"a={first.url}", f"b={second.url}"]}
        env = s3_env("http://127.0.0.1:9") | {"ICEBERG_TOKEN": "secret"}
        client = new_cluster(first.url if has_tables else None, env=env, coordinator=catalogs).start(1, 1).client()
        for name in "ab":
            client.query(f"SHOW SCHEMAS FROM {name}")
        told = [{"secret" in str(request.headers) for request in it.seen} for it in (first, second, third)]
        assert told == [{has_tables}, {False}, {False}]


def test_a_cluster_without_a_secret_gives_no_stranger_what_a_catalog_vends(new_cluster, tmp_path):
    with S3(tmp_path / "s3") as s3:
        catalog, url, env = rest_catalog(s3)
        table = write_table(catalog, 1)
        s3.vend_credentials(s3.endpoint)
        # The worker reads the manifests too, with what is vended.
        settings = {"catalog": f"lake={url}&vended-credentials=true", "listed_files": 0}
        cluster = new_cluster(None, env=s3.env | NO_KEYS | env, worker_env=s3.env | NO_KEYS, coordinator=settings)
        assert cluster.start(1, 1).client().query(f"SELECT sum(id) FROM {TABLE}").rows == [(4950,)]

        # One for writing, whose name takes only the table's and its folder's.
        grant = f"lake/{NAMESPACE}/t/@{quote(table.location(), safe='')}".encode()
        for headers in ({}, {"Authorization": "Bearer guess"}):
            body = bytes([len(grant)]) + grant + b"\0"
            reply = requests.post(f"{cluster.urls()[0]}/internal/credentials", body, headers=headers, timeout=30)
            assert b"eyJhbGciOi" not in reply.content
            assert reply.status_code == 401


def test_vended_credentials_are_renewed_through_a_takeover_and_written_nowhere(new_cluster, tmp_path, history):
    with S3(tmp_path / "s3") as s3, StoreProxy(tmp_path, s3.endpoint) as proxy:
        catalog, url, env = rest_catalog(s3)
        held = data_files(write_table(catalog, 8))[3].file_path.rsplit("/", 1)[1]
        s3.vend_credentials(proxy.endpoint)
        catalogs = [f"lake={url}&vended-credentials=true", f"unvended={url}"]
        settings = DISTRIBUTE | {"split_bytes": 1, "catalog": catalogs}
        cluster = new_cluster(None, env=proxy.env | NO_KEYS | env, worker_env=NO_KEYS, coordinator=settings).start(2, 2)
        client = cluster.client(history=history)
        with pytest.raises(QueryFailed, match="the store refuses access"):
            client.query(f"SELECT sum(id) FROM unvended.{NAMESPACE}.t")
        plan = client.query(f"EXPLAIN VERBOSE SELECT * FROM {TABLE}").rows

        proxy.hold(held)
        id = client.submit(f"SELECT id % 2, sum(id) FROM {TABLE} GROUP BY 1")["id"]
        wait_until(lambda: proxy.count("held"), "the scan to reach the held file")
        owner, written = client.status(id)["owner"], everything_in(cluster.folder)
        assert any(b"lake/tables/t/" in contents for contents in written), "the search sees into the plan"
        s3.vend_credentials(proxy.endpoint)
        cluster.node(owner).kill()
        cluster.workers[0].kill()
        cluster.add_worker()
        client.wait_for(id, lambda status: status["owner"] != owner, "a takeover")
        proxy.release()
        assert sorted(client.result(id).rows) == [(0, sum(range(0, 800, 2))), (1, sum(range(1, 800, 2)))]

        written += [*everything_in(cluster.folder), str(plan).encode()]
        # Every session token of this service is a JWT, and they all begin alike.
        secrets = [b"eyJhbGciOi", CREDENTIALS["AWS_SECRET_ACCESS_KEY"].encode()]
        assert not any(secret in contents for secret in secrets for contents in written)
