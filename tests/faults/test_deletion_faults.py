"""Live files outlast a restored copy's collector, and an expiry beside a coordinator that is cut off."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa

from harness import Client, wait_until
from harness.services.gateway import Answer, Gateway
from harness.system.process import free_port
from harness.workloads.lake import ALWAYS, Lake, lake_cluster
from harness.workloads.shared_files import needed_files, on_disk
from tests.faults.test_clones import age
from tests.faults.test_restored_writes import Scene


def test_a_copy_keeps_the_files_of_a_write_whatever_the_totals_of_later_snapshots_say(tmp_path, iceberg_rest):
    scene = Scene(tmp_path, iceberg_rest.url, "insert")
    table = iceberg_rest.pyiceberg().load_table((scene.schema, "t"))
    table.append(pa.table({"v": ["other"]}))
    table.maintenance.expire_snapshots().by_ids([it.snapshot_id for it in table.snapshots()[:-1]]).commit()
    # DuckDB 1.5 counts from zero after a snapshot without totals.
    metadata = json.loads((file := on_disk(table.refresh().metadata_location)).read_text())
    metadata["snapshots"][-1]["summary"]["total-data-files"] = "1"
    file.write_text(json.dumps(metadata))
    file.with_name(f".{file.name}.crc").unlink()
    needed = needed_files([table])
    age(list((tmp_path / "backup").rglob("*")), hours=24)
    scene.adopt_copy()
    with scene.restored(workers=1) as client:
        client.wait_ended("w")
    assert all(file.exists() for file in needed)


def test_an_expiry_waits_for_the_submission_of_a_coordinator_that_it_cannot_reach_at_first(tmp_path, iceberg_rest):
    pinned, released, port, calls = threading.Event(), threading.Event(), free_port(), []

    def hold(request):
        answer = request.forward()
        pinned.set()
        released.wait(60)
        return answer

    with lake_cluster(tmp_path, iceberg_rest.url) as own, Gateway(f"http://127.0.0.1:{port}") as front:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        peer = lake.cluster.add_coordinator(advertise=front.url, port=port)
        wait_until(lambda: peer.id in lake.client.nodes(), "the peer to be seen")
        front.on("await-submissions", lambda request: calls.append(request) or Answer(502), ALWAYS)
        lake.gateway.on(r"^GET \S+/tables/t\b", hold)
        reader = ThreadPoolExecutor(1).submit(
            Client([f"http://127.0.0.1:{port}"]).query, f"SELECT n + 1 FROM lake.{lake.schema}.t"
        )
        assert pinned.wait(60)
        lake.direct("CREATE OR REPLACE TABLE t AS SELECT 5 AS n")
        expiry = lake.submit("ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s')", "direct")
        wait_until(lambda: len(calls) > 2 or lake.client.status(expiry)["state"] == "complete", "the expiry to ask")
        released.set()
        front.clear()
        assert (reader.result().rows, lake.ending(expiry)) == ([(2,)], "complete")
