"""The table of a `CREATE` that has failed leaves its REST catalog at once, and its folder is cleared."""

import pyarrow as pa
import pytest

from harness import wait_until
from harness.services.gateway import Gateway
from harness.services.iceberg_rest import IcebergRest
from harness.system.files import matches
from harness.workloads.lake import ALWAYS, Lake, lake_cluster
from tests.faults.test_clones import PUBLISH
from tests.faults.test_restored_writes import Backup, held_up


def test_the_original_does_not_claim_a_table_whose_private_name_a_copy_has_withdrawn(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene, catalog = Backup(tmp_path, gateway.url, "create"), iceberg_rest.pyiceberg()
        with scene.cluster("real") as real:
            with held_up(real, 1, gateway, PUBLISH):
                scene.back_up()
                catalog.create_table((scene.schema, "t"), pa.schema({"n": pa.int32()}))
                with scene.cluster("backup") as copy:
                    assert copy.start(1, 0).client().wait_ended("w")["error"]["code"] == "ALREADY_EXISTS"
                    wait_until(lambda: len(catalog.list_tables(scene.schema)) == 1, "the private name to go")
                [folder] = matches(iceberg_rest.warehouse / scene.schema, "t_*")
                assert not catalog.namespace_exists(folder.name.removeprefix("t_"))
            assert real.client().wait_ended("w")["state"] == "failed"


def test_a_purged_tables_lost_files_go_though_strays_are_beside_them(iceberg_rest, tmp_path):
    def overtake(request):
        [file] = matches(folder, "**/s*.parquet")
        file.with_name("s9-t9-e9-a9_0.parquet").touch()
        for stray in ("00000-stray.metadata.json", "manifest-stray.avro"):
            (file.parents[2] / "metadata" / stray).touch()
        lake.other.create_table((lake.schema, "t"), pa.schema({"n": pa.int32()}))
        return request.forward()

    with lake_cluster(tmp_path, iceberg_rest.url) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        folder = iceberg_rest.warehouse / lake.schema
        lake.gateway.on(PUBLISH, overtake)
        assert lake.run("CREATE TABLE t AS SELECT 1 AS n") == "ALREADY_EXISTS"
        wait_until(lambda: not matches(folder, "t_*/**/[!.]*.*"), "the files to go")


@pytest.mark.parametrize("metadata", ["is cleared with the folder", "is lost"])
def test_a_replayed_create_that_has_no_metadata_does_not_stay_in_the_catalog(metadata, tmp_path):
    def replay_once_more(drop):
        answer = drop.forward()
        replays.append(late[0].forward())
        return answer

    def lose_metadata(load):
        [file.unlink(missing_ok=True) for file in matches(server.warehouse / lake.schema, "t_*/metadata/*.json")]
        replays.append(load)
        return load.forward()

    with IcebergRest(tmp_path / "server") as server, lake_cluster(tmp_path / "cluster", server.url) as own:
        lake, replays = Lake(*own, server.pyiceberg()), []
        late = lake.keep("assert-create", lambda: lake.direct("CREATE TABLE t AS SELECT 2 AS n"))
        assert lake.run("CREATE TABLE t AS SELECT 1 AS n") == "ALREADY_EXISTS"
        if metadata == "is lost":
            lake.direct("DROP TABLE t")
            lake.gateway.on(f"^GET {late[0].path} ", lose_metadata, ALWAYS)
        else:
            lake.gateway.on(f"^DELETE {late[0].path}", replay_once_more)
        assert late[0].forward().status == 200
        wait_until(lambda: replays, "the collector")
        wait_until(lambda: not lake.leftovers(), "the private name to go", 30)
        assert lake.contents() == ({} if metadata == "is lost" else {"t": [2]})
