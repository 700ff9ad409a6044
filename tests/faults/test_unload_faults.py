"""An `UNLOAD` to S3 has each row once, whatever strikes its workers or its commit.

A proxy holds back the workers' files, and a trap stops one request of the commit.
"""

import boto3
import duckdb
import pytest

from harness import Client, Cluster, QueryFailed, wait_until
from harness.cluster import DISTRIBUTE
from harness.services.s3 import s3_env
from harness.services.trap import Trap

ORDERS = "SELECT o_orderkey AS k, o_comment AS v FROM orders"
READERS = {
    "PARQUET": "read_parquet('{}/*')",
    "CSV": "read_csv('{}/*', columns = {{k: bigint, v: text}}, header = false)",
    "JSON": "read_ndjson('{}/*')",
}
STAGING = "/_holdfast-"
COPY, SUCCESS = r"^PUT .*-0+\.csv", r"^PUT .*/_SUCCESS"


class Export:
    def __init__(self, cluster: Cluster, s3, place: str, folder, tpch):
        self.cluster, self.s3, self.place, self.folder, self.tpch = cluster, s3, place, folder, tpch
        keys = {
            "aws_access_key_id": s3.env["AWS_ACCESS_KEY_ID"],
            "aws_secret_access_key": s3.env["AWS_SECRET_ACCESS_KEY"],
        }
        self.boto = boto3.client("s3", "us-east-1", endpoint_url=s3.endpoint, **keys)
        self.bucket, self.prefix = place.removeprefix("s3://").split("/", 1)

    def submit(self, format: str = "CSV") -> dict:
        self.format = format
        return self.cluster.client().submit(f"UNLOAD ({ORDERS}) TO '{self.place}' WITH (format = '{format}')")

    def others(self, status: dict) -> Client:
        return Client([node.url for node in self.cluster.coordinators if node.id != status["owner"]])

    def public(self) -> list[str]:
        return [name for name in self.s3.objects(self.place) if not name.split("/")[-1].startswith("_")]

    def await_collection(self) -> None:
        wait_until(lambda: not any("/" in name for name in self.s3.objects(self.place)), "staged files to go")

    def check(self, client: Client, status: dict) -> None:
        rows = client.result(status["id"]).rows
        for name in self.public():
            self.boto.download_file(self.bucket, f"{self.prefix}/{name}", str(self.folder / name))
        expected = duckdb.sql(ORDERS.replace("orders", f"'{self.tpch}/orders/*.parquet' ORDER BY k")).fetchall()
        assert duckdb.sql(f"FROM {READERS[self.format].format(self.folder)} ORDER BY k").fetchall() == expected
        assert rows == [(len(expected),)] and "_SUCCESS" in self.s3.objects(self.place)
        self.await_collection()


@pytest.fixture
def trap(s3):
    with Trap(s3.endpoint) as trap:
        yield trap


@pytest.fixture
def export(new_cluster, tpch, tpch_on_s3, services, s3, proxy, trap, tmp_path):
    root, options = s3.new_url(), services | {"worker_env": proxy.env, "env": s3_env(trap.url)}
    settings = {**DISTRIBUTE, "external_location": root, "sweep_seconds": 1}
    (folder := tmp_path / "read").mkdir()
    yield Export(new_cluster(tpch_on_s3, **options, coordinator=settings).start(2, 1), s3, f"{root}/out", folder, tpch)
    s3.erase(root)


def stall(export: Export, proxy, format: str) -> dict:
    proxy.hold(STAGING)
    status = export.submit(format)
    wait_until(lambda: proxy.count("held"), "a worker to send a file")
    return status


def test_a_worker_is_reclaimed(export, proxy):
    status, [worker] = stall(export, proxy, "PARQUET"), export.cluster.workers
    export.cluster.add_worker()
    worker.reclaim(0.5).join()
    proxy.release()
    export.check(export.cluster.client(), status)


def test_a_zombie_finishes_its_files_after_the_end(export, proxy):
    status, [zombie], client = stall(export, proxy, "CSV"), export.cluster.workers, export.cluster.client()
    zombie.freeze()
    export.cluster.add_worker()
    export.cluster.wait_until_gone(zombie)
    proxy.release()
    export.check(client, status)
    zombie.thaw()
    export.cluster.wait_ready()
    export.check(client, status)


def test_the_owner_dies_while_workers_write(export, proxy):
    status = stall(export, proxy, "JSON")
    client = export.others(status)
    export.cluster.node(status["owner"]).kill()
    client.wait_for(status["id"], lambda later: later["owner"] != status["owner"], "a takeover")
    proxy.release()
    export.check(client, status)


@pytest.mark.parametrize(
    ("request_", "when", "fault"),
    [(COPY, "before", "freeze"), (COPY, "after", "kill"), (SUCCESS, "before", "kill"), (SUCCESS, "after", "freeze")],
)
def test_the_owner_is_lost_while_it_publishes(export, trap, request_, when, fault):
    catch, status = trap.catch(request_, when), export.submit()
    catch.wait()
    owner, client = export.cluster.node(status["owner"]), export.others(status)
    owner.kill() if fault == "kill" else owner.freeze()
    export.check(client, status)
    assert client.status(status["id"])["stats"]["takeovers"] >= 1
    if fault == "freeze":
        owner.thaw()
    catch.release()
    export.cluster.wait_ready()
    export.check(client, status)


def test_a_file_that_is_lost_before_it_is_published_fails_the_whole(export, trap):
    catch, status = trap.catch(COPY, "before"), export.submit()
    catch.wait()
    for name in export.s3.objects(export.place).keys() - export.public():
        export.boto.delete_object(Bucket=export.bucket, Key=f"{export.prefix}/{name}")
    catch.release()
    with pytest.raises(QueryFailed, match="nothing was written"):
        export.cluster.client().result(status["id"])
    assert export.s3.objects(export.place) == {}


def test_a_file_that_appears_meanwhile_is_left_alone(export, proxy):
    status = stall(export, proxy, "CSV")
    export.boto.put_object(Bucket=export.bucket, Key=f"{export.prefix}/theirs", Body=b"x")
    proxy.release()
    with pytest.raises(QueryFailed, match="has files already"):
        export.cluster.client().result(status["id"])
    export.await_collection()
    assert export.s3.objects(export.place) == {"theirs": 1}
