"""A new coordinator takes a large table's footers from one object, which can never change an answer."""

import io
from urllib.parse import urlsplit

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.services.s3 import BUCKET
from harness.system.process import wait_until

FILES = 200


class Table:
    def __init__(self, s3):
        self.s3, self.url = s3, s3.new_url()
        for number in range(FILES):
            self.write(number, n=[number])

    def write(self, number: int, **columns: list) -> None:
        pq.write_table(pa.table(columns), buffer := io.BytesIO())
        self.s3.client.put_object(Bucket=BUCKET, Key=self._key(number), Body=buffer.getvalue())

    def delete(self, number: int) -> None:
        self.s3.client.delete_object(Bucket=BUCKET, Key=self._key(number))

    def _key(self, number: int) -> str:
        return f"{urlsplit(self.url).path.strip('/')}/events/{number:04}.parquet"


@pytest.fixture
def table(s3) -> Table:
    return Table(s3)


@pytest.fixture
def cluster(new_cluster, table, s3, proxy):
    """Its first coordinator has packed the table's footers. Only coordinators go through the proxy."""
    cluster = new_cluster(table.url, store=s3.new_url(), env=proxy.env, worker_env=s3.env).start(workers=1)
    assert cluster.client().query("SELECT count(*) FROM events").rows == [(FILES,)]
    wait_until(lambda: pack_key(cluster, s3), "a pack")
    return cluster


def pack_key(cluster, s3) -> str | None:
    keys = (key for key in s3.objects(cluster.store) if key.startswith("footers/"))
    return next((f"{urlsplit(cluster.store).path.strip('/')}/{key}" for key in keys), None)


def replace_coordinator(cluster) -> None:
    (old,) = cluster.coordinators
    cluster.add_coordinator()
    cluster.wait_ready()
    old.kill()


def test_a_new_coordinator_reads_only_the_footers_that_changed(cluster, table, proxy):
    table.write(0, n=[1000])
    table.write(FILES, n=[2000], extra=["new"])
    table.delete(FILES - 1)
    replace_coordinator(cluster)
    before = proxy.count("GET")
    rows = cluster.client().query(f"SELECT n, extra FROM events WHERE n >= {FILES - 1} ORDER BY n").rows
    assert rows == [(1000, None), (2000, "new")]
    assert proxy.count("GET") - before < FILES / 4


@pytest.mark.parametrize("damage", ["flipped", "cut"])
def test_a_damaged_pack_changes_no_answer_and_is_made_again(damage, cluster, s3):
    key = pack_key(cluster, s3)

    def stored() -> bytes:
        return s3.client.get_object(Bucket=BUCKET, Key=key)["Body"].read()

    damaged = bytearray(stored())
    middle = len(damaged) // 2
    damaged[middle:] = b"" if damage == "cut" else bytes([damaged[middle] ^ 1]) + damaged[middle + 1 :]
    s3.client.put_object(Bucket=BUCKET, Key=key, Body=bytes(damaged))
    replace_coordinator(cluster)
    assert cluster.client().query("SELECT count(*), sum(n) FROM events WHERE n >= 100").rows == [(100, 14950)]
    wait_until(lambda: stored() != damaged, "a new pack")


def test_a_pack_that_never_arrives_is_not_waited_for(cluster, proxy):
    proxy.hold("/footers/")
    replace_coordinator(cluster)
    assert cluster.client().query("SELECT count(*) FROM events").rows == [(FILES,)]
    assert proxy.count("held") > 0
