"""The table of a `CREATE` that has failed leaves its REST catalog at once, and its folder is cleared."""

import pyarrow as pa

from harness import wait_until
from harness.services.gateway import Gateway
from harness.system.files import matches
from harness.workloads.lake import Lake, lake_cluster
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
