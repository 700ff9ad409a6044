"""A partitioned Iceberg table with delete files is read exactly once, as it was, though its readers die meanwhile.

The store holds back one file, so that the scan is under way when the faults come, however busy the machine is.
"""

import pyarrow as pa
import pytest
from pyiceberg.catalog import Catalog
from pyiceberg.table import Table

from harness import wait_until
from harness.cluster import DISTRIBUTE
from harness.services.s3 import BUCKET
from harness.tables.iceberg import NAMESPACE, append_files, delete_equal, delete_positions, rest_catalog
from harness.tables.small_files import SmallFiles

PARTS, ROWS_PER_PART = 12, 30
QUERIES = {
    "export": "SELECT id, part, 1 FROM t WHERE part > 0",
    "shuffle": "SELECT id, min(part), count(*) FROM t WHERE part > 0 GROUP BY id",
}


def write_table(catalog: Catalog) -> tuple[Table, dict[str, str], list[tuple]]:
    """Returns the table, the names of the last partition's files by their kind, and the answer to both queries."""
    table = catalog.create_table(f"{NAMESPACE}.t", pa.schema({"id": pa.int64(), "part": pa.int64()}))
    with table.update_spec() as spec:
        spec.add_identity("part")
    answer = []
    for part in range(PARTS):
        ids = range(part * ROWS_PER_PART, (part + 1) * ROWS_PER_PART)
        (file,) = append_files(table, [([part], [{"id": id, "part": part} for id in ids])], "full")
        by_position = delete_positions(table, file, [0, ROWS_PER_PART - 1])
        by_equality = delete_equal(table, {"id": [ids[1], ids[2]]}, partition=[part])
        # It is newer than the delete of its key.
        append_files(table, [([part], [{"id": ids[2], "part": part}])], "full")
        answer += [(id, part, 1) for id in ids[2:-1] if part > 0]
    files = {"data": file, "position-deletes": by_position, "equality-deletes": by_equality}
    return table, {kind: file.file_path.rsplit("/", 1)[1] for kind, file in files.items()}, answer


@pytest.mark.parametrize(
    ("held", "query", "detectors"),
    [
        ("data", "shuffle", "patient"),
        ("position-deletes", "export", "patient"),
        ("equality-deletes", "shuffle", "patient"),
        ("position-deletes", "shuffle", "default"),
    ],
)
def test_the_owner_and_every_worker_die_in_mid_scan(held, query, detectors, new_cluster, s3, services, proxy, history):
    catalog, url, env = rest_catalog(s3)
    table, files, answer = write_table(catalog)
    options = services | {"env": services["env"] | env, "coordinator": DISTRIBUTE | {"split_bytes": "2KiB"}}
    cluster = new_cluster(f"{url}&namespace={NAMESPACE}", **options, worker_env=proxy.env).start(2, 3)
    client = cluster.client(history=history)
    proxy.hold(files[held])
    id = client.submit(QUERIES[query])["id"]
    wait_until(lambda: proxy.count("held"), "the scan to reach the held file")
    status = client.wait_for(id, lambda status: status["stats"]["tasks_finished"] >= 3)

    # A successor that looked the table up again would miss these rows.
    delete_equal(table, {"part": [PARTS - 1]}, partition=[PARTS - 1])
    for node in [cluster.node(status["owner"]), *cluster.workers]:
        node.kill()
    cluster.add_worker()
    client.wait_for(id, lambda later: later["owner"] != status["owner"], "a takeover")
    proxy.release()

    assert sorted(client.result(id).rows) == answer
    takeovers = client.wait_ended(id)["stats"]["takeovers"]
    assert takeovers == 1 if detectors == "patient" else takeovers >= 1
    assert sorted(client.query(QUERIES[query]).rows) == [row for row in answer if row[1] < PARTS - 1]


@pytest.mark.parametrize("held", ["metadata/deletes-9.avro", "data/9/3.parquet"], ids=["planning", "scanning"])
def test_the_owner_and_every_worker_die_in_a_scan_whose_manifests_the_workers_read(
    held, new_cluster, s3, services, proxy, history, tables
):
    table = SmallFiles(parts=12, files_in_part=10)
    table.write(tables / "t")
    url, settings = s3.upload(tables), DISTRIBUTE | {"split_bytes": "4MiB", "listed_files": 0}
    cluster = new_cluster(url, **services, coordinator=settings, worker_env=proxy.env).start(2, 3)
    client = cluster.client(history=history)
    proxy.hold(held)
    id = client.submit("SELECT id, part FROM t")["id"]
    wait_until(lambda: proxy.count("held"), "the query to reach the held file")
    if held.startswith("data/"):
        # The splits were saved before the scan began, so the manifests may expire.
        for name in s3.objects(f"{url}/t/metadata"):
            s3.client.delete_object(Bucket=BUCKET, Key=f"{url.rsplit('/', 1)[1]}/t/metadata/{name}")

    owner = client.status(id)["owner"]
    for node in [cluster.node(owner), *cluster.workers]:
        node.kill()
    cluster.add_worker()
    client.wait_for(id, lambda status: status["owner"] != owner, "a takeover")
    proxy.release()

    assert sorted(client.result(id).rows) == sorted(table.rows())
