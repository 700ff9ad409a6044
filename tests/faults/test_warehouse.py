"""A warehouse does not take its storage on trust, and a write that the storage refuses comes to an end."""

import math
import shutil
import subprocess
import uuid
from collections.abc import Iterator

import pytest

from harness import Client, QueryFailed, Up, wait_until
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import BUCKET, s3_env
from harness.workloads.writes import init_warehouse
from tests.faults.test_restored_writes import Backup

HEAD = r"^PUT \S*/head-"
# Syncing the folder of the log fails while the file FLAG exists.
FAILING_SYNC = r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, 4095) > 0 && strstr(path, "/_catalog") && !access(FLAG, F_OK)) return errno = EIO, -1;
    return syscall(SYS_fsync, file);
}
"""


def error_of_s3(status: int, code: str) -> Answer:
    return Answer(status, f"<Error><Code>{code}</Code></Error>".encode())


def remove_heads(s3, root: str) -> None:
    prefix = f"{root.rsplit('/', 1)[1]}/_catalog/head-"
    for head in s3.client.list_objects_v2(Bucket=BUCKET, Prefix=prefix)["Contents"]:
        s3.client.delete_object(Bucket=BUCKET, Key=head["Key"])


@pytest.fixture
def bucket(s3) -> Iterator[Gateway]:
    with Gateway(s3.endpoint) as gateway:
        yield gateway


@pytest.fixture
def clients(new_cluster, s3, bucket) -> list[Client]:
    """One for each of two coordinators, whose warehouse alone is in the bucket."""
    cluster = new_cluster(None, env=s3_env(bucket.url), coordinator={"catalog": f"local=warehouse:{s3.new_url()}"})
    return [Client([url]) for url in cluster.start(2, 1).urls()]


def refusal(client: Client, sql: str) -> dict:
    """Of one submission, where a client might try again."""
    reply = client.request("PUT", f"/v1/queries/{uuid.uuid4().hex}", {"sql": sql})
    assert reply.status >= 400, sql
    return reply.json()["error"]


def test_a_bucket_that_ignores_the_condition_is_not_written(clients, s3, bucket):
    def careless(request: Request) -> Answer:
        answer = request.forward()
        return Answer(200, headers=[("ETag", '"any"')]) if answer.status == 412 else answer

    bucket.on("^PUT ", careless, math.inf)
    bucket.seen.clear()
    assert "If-None-Match" in init_warehouse(f"warehouse:{s3.new_url()}", env=s3_env(bucket.url)).stderr
    for client in clients:
        with pytest.raises(QueryFailed, match=r"NOT_SUPPORTED.*If-None-Match"):
            client.query("CREATE TABLE local.default.t AS SELECT 1 AS n")
    assert not [request for request in bucket.seen if request.method == "PUT" and "/_catalog/" in request.path]


@pytest.mark.parametrize("hidden", ["^GET ", r"^GET \S*/_catalog/"])
def test_a_404_for_a_record_that_is_there_is_not_the_end_of_the_log(hidden, clients, bucket):
    writer, reader = clients
    writer.query("CREATE TABLE local.default.t AS SELECT 1 AS n")
    reader.query("TABLE local.default.t")
    writer.query("INSERT INTO local.default.t VALUES 2")
    writer.query("CREATE TABLE local.default.u (n bigint)")
    bucket.on(hidden, lambda _: error_of_s3(404, "NoSuchBucket"), math.inf)
    for sql in "SELECT count(*) FROM local.default.t", "DROP TABLE IF EXISTS local.default.u":
        assert refusal(reader, sql)["code"] == "CATALOG_UNAVAILABLE"
    bucket.clear()
    assert reader.query("SELECT count(*) FROM local.default.t").rows == [(2,)]


@pytest.mark.parametrize("denied", ["^PUT ", r"^PUT \S*/_catalog/"])
def test_a_write_to_a_bucket_that_may_only_be_read_fails(denied, clients, bucket):
    clients[0].query("CREATE TABLE local.default.t (n bigint)")
    bucket.on(denied, lambda _: error_of_s3(403, "AccessDenied"), math.inf)
    for client in clients:
        for sql in "CREATE SCHEMA local.s", "DROP TABLE local.default.t", "INSERT INTO local.default.t VALUES 1":
            status = client.wait_ended(client.submit(sql)["id"])
            assert status["error"]["code"] == "PERMISSION_DENIED"
    bucket.clear()
    assert clients[0].query("TABLE local.default.t").rows == []


def test_a_look_that_fails_after_a_denial_leaves_no_doubt(clients, bucket):
    def deny_and_fail_the_next_look(_: Request) -> Answer:
        bucket.on(r"^GET \S*/_catalog/", lambda _: error_of_s3(400, "RequestTimeTooSkewed"))
        return error_of_s3(403, "AccessDenied")

    bucket.on(r"^PUT \S*/_catalog/", lambda _: error_of_s3(403, "AccessDenied"), math.inf)
    bucket.on(r"^PUT \S*/_catalog/", deny_and_fail_the_next_look)
    query = clients[0].submit("CREATE SCHEMA local.s")["id"]
    wait_until(lambda: clients[0].status(query)["state"] == "failed", "the write to fail", 60)
    assert clients[0].status(query)["error"]["code"] == "PERMISSION_DENIED"


@pytest.mark.parametrize("recovers", [True, False])
@pytest.mark.parametrize(("status", "code"), [(400, "QuotaExceeded"), (403, "AccessDenied")])
def test_no_write_is_acknowledged_without_its_head(recovers, status, code, new_cluster, s3, bucket):
    root, refused = s3.new_url(), []
    settings = {"catalog": f"local=warehouse:{root}", "stall_seconds": 3600 if recovers else 2}
    client = new_cluster(None, env=s3_env(bucket.url), coordinator=settings).start(1, 0).client()
    bucket.on(HEAD, lambda it: refused.append(it) or error_of_s3(status, code), math.inf)
    client.submit("CREATE SCHEMA local.s", id="w")
    if recovers:
        assert client.wait_for("w", lambda it: it["state"] == "complete" or len(refused) >= 3)["state"] != "complete"
        bucket.clear()
        assert client.wait_ended("w")["state"] == "complete"
    else:
        assert client.wait_ended("w")["error"]["code"] == "COMMIT_UNKNOWN"
    assert any(f"head-{2:020}" in key for key in s3.objects(root)) == recovers


def test_a_bucket_that_has_never_allowed_a_head_refuses_a_write_before_it_is_made(new_cluster, s3, bucket):
    root = s3.new_url()
    init_warehouse(f"warehouse:{root}", env=s3_env(bucket.url)).check_returncode()
    remove_heads(s3, root)
    bucket.on(HEAD, lambda _: error_of_s3(403, "AccessDenied"), math.inf)
    settings = {"catalog": f"local=warehouse:{root}"}
    client = new_cluster(None, env=s3_env(bucket.url), coordinator=settings).start(1, 0).client()
    with pytest.raises(QueryFailed, match=r"PERMISSION_DENIED.*head-"):
        client.query("CREATE SCHEMA local.s")
    assert not any(f"{2:020}.json" in key for key in s3.objects(root))


def test_a_restored_ledger_acknowledges_no_write_that_lacks_its_head(s3, bucket, tmp_path):
    root, refused = s3.new_url(), []
    scene = Backup(tmp_path, f"warehouse:{root}", "create", s3_env(bucket.url))
    with scene.cluster("real") as real:
        assert real.start(1, 1).client().wait_ended("w")["state"] == "complete"
    remove_heads(s3, root)
    bucket.on(HEAD, lambda it: refused.append(it) or error_of_s3(403, "AccessDenied"), math.inf)
    with scene.cluster("backup") as restored:
        client = restored.start(1, 0).client()
        assert client.wait_for("w", lambda it: it["state"] == "complete" or len(refused) >= 2)["state"] != "complete"
        bucket.clear()
        assert client.wait_ended("w")["state"] == "complete"
    assert any("head-" in key for key in s3.objects(root))


def test_a_collector_that_may_not_delete_leaves_one_marker(new_cluster, s3, bucket):
    root, denied = s3.new_url(), []
    settings = {"catalog": f"local=warehouse:{root}", "sweep_seconds": 1}
    client = new_cluster(None, env=s3_env(bucket.url), coordinator=settings).start(1, 1).client()
    client.query("CREATE TABLE local.default.t (n bigint)")
    bucket.on(r"^DELETE |^POST \S*\?delete", lambda it: denied.append(it) or error_of_s3(403, "AccessDenied"), math.inf)
    bucket.on(r"^PUT \S*/_catalog/\d", lambda _: error_of_s3(403, "AccessDenied"), math.inf)
    bucket.on(r"^PUT \S*/data/", lambda it: (it.forward(), client.cancel("w"))[0])
    client.submit("INSERT INTO local.default.t VALUES 1", id="w")
    wait_until(lambda: len(denied) >= 3, "three sweeps")
    assert sum("_collecting" in key for key in s3.objects(root)) == 1
    bucket.clear()
    wait_until(lambda: not any(key.endswith(".parquet") for key in s3.objects(root)), "the file and the marker to go")


def test_a_refusal_settles_nothing_while_an_earlier_request_may_arrive(clients, bucket):
    client, late = clients[0], []
    client.query("CREATE TABLE local.default.t (n bigint)")

    def deny(request: Request) -> Answer:
        late.append(request)
        if len(late) == 5:
            late[0].forward()
        return error_of_s3(500, "InternalError") if len(late) == 1 else error_of_s3(403, "AccessDenied")

    bucket.on(r"^PUT \S*/_catalog/\d", deny, math.inf)
    assert client.query("INSERT INTO local.default.t VALUES 1").rows == [(1,)]
    assert client.query("TABLE local.default.t").rows == [(1,)]


@pytest.mark.parametrize("status", [401, 403])
@pytest.mark.parametrize("refusals", [1, math.inf])
def test_an_offer_that_a_gateway_has_refused_may_yet_arrive(status, refusals, clients, bucket):
    client, late = clients[0], []
    client.query("CREATE TABLE local.default.t AS SELECT 1 AS n")
    bucket.on(r"^PUT \S*/_catalog/", lambda it: late.append(it) or Answer(status, b"<html>No</html>"), refusals)
    error = client.wait_ended(client.submit("INSERT INTO local.default.t VALUES 2")["id"]).get("error")
    late[0].forward()
    assert (error and error["code"]) == (None if refusals == 1 else "COMMIT_UNKNOWN")
    assert client.query("SELECT n FROM local.default.t ORDER BY n").rows == [(1,), (2,)]


@pytest.mark.parametrize("status", [200, 412])
def test_an_offer_that_is_answered_and_not_in_the_log_may_yet_arrive(status, clients, bucket):
    client, late = clients[0], []
    client.query("CREATE TABLE local.default.t AS SELECT 1 AS n")

    def deny(request: Request) -> Answer:
        late.append(request)
        if len(late) == 3:
            late[0].forward()
        return Answer(status, headers=[("ETag", '"1"')]) if len(late) == 1 else error_of_s3(403, "AccessDenied")

    bucket.on(r"^PUT \S*/_catalog/\d", deny, math.inf)
    assert client.query("INSERT INTO local.default.t VALUES 2").rows == [(1,)]
    assert client.query("SELECT n FROM local.default.t ORDER BY n").rows == [(1,), (2,)]


def test_a_record_on_a_disk_is_synced_before_it_is_believed(new_cluster, tmp_path):
    library, flag = tmp_path / "sync.so", tmp_path / "failing"
    compile = ["cc", "-shared", "-fPIC", f'-DFLAG="{flag}"', "-o", library, "-xc", "-"]
    subprocess.run(compile, input=FAILING_SYNC, text=True, check=True)
    cluster = new_cluster(None, coordinator={"catalog": f"local=warehouse:{tmp_path / 'warehouse'}"}).start(1, 1)
    cluster.client().query("CREATE TABLE local.default.t AS SELECT 1 AS n")
    flag.touch()
    cluster.env["coordinator"] = {"LD_PRELOAD": str(library)}
    reader = Client([cluster.add_coordinator().url])
    assert "cannot sync" in refusal(reader, "TABLE local.default.t")["message"]
    flag.unlink()
    assert reader.query("TABLE local.default.t").rows == [(1,)]


def test_a_bucket_is_no_warehouse_until_init_has_begun_one(new_cluster, s3):
    url = f"warehouse:{(root := s3.new_url())}"
    client = new_cluster(None, env=s3.env, coordinator={"catalog": f"w={url}"}, init=False).start(1, 1).client()
    assert f"`holdfast init {url}`" in refusal(client, "CREATE SCHEMA w.s")["message"]
    assert "expected warehouse:PATH" in init_warehouse(root, env=s3.env).stderr
    assert not s3.objects(root)
    assert init_warehouse(url, env=s3.env).stdout.startswith("began")
    client.query("CREATE SCHEMA w.s")
    assert "already" in init_warehouse(url, env=s3.env).stdout
    assert ("s",) in client.query("SHOW SCHEMAS FROM w").rows


@pytest.mark.parametrize("in_its_place", ["a mount point", "a dangling link", "nothing"])
def test_up_begins_no_warehouse_in_the_place_of_one_that_is_away(in_its_place, tmp_path):
    folder, disk = tmp_path / "cluster", tmp_path / "disk"
    with Up(folder, coordinators=1, workers=1) as up:
        up.client().query("CREATE SCHEMA local.kept")
    (warehouse := folder / "warehouse").rename(disk)
    if in_its_place != "nothing":
        shutil.rmtree(folder), folder.mkdir()
        warehouse.mkdir() if in_its_place == "a mount point" else warehouse.symlink_to(tmp_path / "mount")
    with Up(folder, coordinators=1, workers=1) as up:
        assert "holdfast init" in (folder / "up.log").read_text()
        assert refusal(up.client(), "CREATE SCHEMA local.astray")["code"] == "CATALOG_UNAVAILABLE"
        disk.rename(warehouse.resolve())
        assert ("kept",) in up.client().query("SHOW SCHEMAS FROM local").rows
