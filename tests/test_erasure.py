"""Deleted rows never return, and the steps that erase them leave their values in no file."""

import json
import math
import re
import uuid
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.avro.file import AvroFile
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record

from harness import Cluster
from harness.services.gateway import Answer, Gateway
from harness.services.s3 import s3_env
from harness.tables.iceberg import delete_equal, delete_positions
from harness.workloads.lake import ALWAYS, Lake, lake_cluster
from harness.workloads.shared_files import files_below, on_disk

pytestmark = pytest.mark.xdist_group("erasure")
EXPIRE = "EXECUTE expire_snapshots(retention_threshold => '0s')"


@pytest.fixture(scope="module")
def own(tmp_path_factory, iceberg_rest):
    folder = tmp_path_factory.mktemp("erasure")
    more = [f"local=warehouse:{folder}/warehouse"]
    with lake_cluster(folder / "cluster", iceberg_rest.url, more_catalogs=more) as own:
        yield own


@pytest.fixture
def lake(own, iceberg_rest) -> Lake:
    return Lake(*own, iceberg_rest.pyiceberg())


def holders(folder: Path, text: str) -> list[str]:
    def contents(file: Path) -> str:
        if file.suffix == ".parquet":
            return repr(pq.ParquetFile(file).read().to_pylist())
        with AvroFile(PyArrowFileIO().new_input(str(file))) as records:
            return repr(list(records))

    return [file.name for file in files_below(folder) if text in contents(file)]


@pytest.mark.parametrize("catalog", ["direct", "local"])
@pytest.mark.parametrize("partitioning", ["", "WITH (partitioning = ARRAY['mail'])"])
def test_erased_values_are_in_no_bound_and_no_partition(lake, catalog, partitioning):
    table = f"local.default.{lake.schema}" if catalog == "local" else "t"
    lake.direct(f"CREATE TABLE {table} (n, mail) {partitioning} AS VALUES (1, 'ann@x.test'), (2, 'zoe@x.test')")
    folder = on_disk(lake.direct(f'SELECT "$path" FROM {table}')[0][0]).parents[2]
    assert len(holders(folder, "zoe@")) >= 2
    lake.direct(f"DELETE FROM {table} WHERE n = 2", f"ALTER TABLE {table} EXECUTE optimize")
    lake.direct(f"ALTER TABLE {table} {EXPIRE}")
    assert (holders(folder, "zoe@"), lake.direct(f"TABLE {table}")) == ([], [(1, "ann@x.test")])


def test_optimize_drops_the_entries_of_a_compaction_that_may_have_kept_their_bounds(lake):
    lake.direct("CREATE TABLE t (n) AS VALUES 1, 2", "DELETE FROM t WHERE n = 2", "ALTER TABLE t EXECUTE optimize")
    # The summary of an earlier release.
    file = on_disk(lake.table().metadata_location)
    file.write_text(file.read_text().replace("holdfast.erased-bounds", "other"))
    file.with_name(f".{file.name}.crc").unlink()
    lake.direct("ALTER TABLE t EXECUTE optimize")
    table = lake.table()
    assert not any(it.deleted_files_count for it in table.current_snapshot().manifests(table.io))


def test_a_namesake_of_a_live_file_is_erased_and_each_spelling_of_a_live_file_stays(lake):
    table = lake.other.create_table((lake.schema, "t"), pa.schema({"n": pa.int64()}))
    data = on_disk(table.location()) / "data"
    files = [data / f"p={n}/part-0.parquet" for n in range(5)]
    for n, file in enumerate(files):
        file.parent.mkdir(parents=True)
        pq.write_table(pa.table({"n": [n]}), file)
    (data.parents[1] / "link").symlink_to(files[4].parent)
    table.add_files([f"file://{file}" for file in files])
    lake.direct("DELETE FROM t")
    respelt = [f"file:{files[1]}", str(files[2]), f"file://{data}//p=3/./part-0.parquet"]
    table.refresh().add_files([*respelt, f"file://{data.parents[1]}/link/part-0.parquet"])
    lake.direct(f"ALTER TABLE t {EXPIRE}")
    assert [file.exists() for file in files] == [False, True, True, True, True]


def test_an_expiry_says_so_if_the_storage_refuses_to_delete(tmp_path, s3):
    def refuse_each(request):
        reason = "<Code>AccessDenied</Code><Message>Access Denied</Message>"
        errors = [f"<Error>{key}{reason}</Error>" for key in re.findall("<Key>.*?</Key>", request.body.decode())]
        return Answer(200, f"<DeleteResult>{''.join(errors)}</DeleteResult>".encode())

    settings = {"catalog": f"w=warehouse:{s3.new_url()}", "stall_seconds": 20}
    with Gateway(s3.endpoint) as gateway, Cluster(tmp_path, None, env=s3_env(gateway.url), coordinator=settings) as it:
        client = it.start(1, 1).client()
        client.query("CREATE TABLE w.default.t AS SELECT 1 AS n")
        client.query("CREATE OR REPLACE TABLE w.default.t AS SELECT 2 AS n")
        # A refusal of all deletes is found before the commit, and one of the data files only after it.
        for refused, code, snapshots in [("", "PERMISSION_DENIED", 2), ("parquet", "COMMIT_UNKNOWN", 1)]:
            gateway.clear()
            gateway.on(rf"(?s)^POST \S*\?delete.*{refused}", refuse_each, ALWAYS)
            error = client.wait_ended(client.submit(f"ALTER TABLE w.default.t {EXPIRE}")["id"])["error"]
            assert error and error["code"] == code and "AccessDenied" in error["message"]
            assert client.query('SELECT count(*) FROM w.default."t$snapshots"').rows == [(snapshots,)]


def test_a_merge_of_manifests_that_loses_a_round_to_an_upgrade_brings_no_rows_back(lake):
    def upgrade(request):
        lake.direct("ALTER TABLE t SET PROPERTIES format_version = 2", "DELETE FROM t WHERE n > 10")
        return request.forward()

    lake.direct("CREATE TABLE t (n) WITH (format_version = 1) AS VALUES 1, 11", "INSERT INTO t VALUES 2, 12")
    lake.gateway.on("^POST .*add-snapshot", upgrade)
    assert (lake.run("ALTER TABLE t EXECUTE optimize_manifests"), lake.contents()) == ("complete", {"t": [1, 2]})


def test_deletes_from_partitions_by_uuid_are_listed_without_bounds(lake):
    """Iceberg's Java library orders UUIDs as signed numbers, and would take these two for an empty range."""
    table = lake.other.create_table((lake.schema, "t"), pa.schema({"tenant": pa.uuid(), "n": pa.int64()}))
    table.update_spec().add_identity("tenant").commit()
    schema = pa.schema([pa.field("n", pa.int64(), metadata={"PARQUET:field_id": "2"})])
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        for digit in "1e":
            pq.write_table(pa.table({"n": [1, 2]}, schema), file := on_disk(table.location()) / f"{digit}.parquet")
            described = {"file_path": str(file), "record_count": 2, "file_size_in_bytes": file.stat().st_size}
            kind = {"content": DataFileContent.DATA, "file_format": FileFormat.PARQUET}
            append.append_data_file(
                DataFile.from_args(partition=Record(uuid.UUID(digit * 32).bytes), **described, **kind)
            )
    assert lake.direct("DELETE FROM t WHERE n = 1", "SELECT n FROM t") == [(2,), (2,)]
    [deletes] = [it for it in table.refresh().current_snapshot().manifests(table.io) if it.content]
    assert deletes.partitions is None


def test_an_equality_delete_of_the_partition_zero_spares_minus_zero(lake):
    lake.direct("CREATE TABLE t (n, p) WITH (partitioning = ARRAY['p']) AS VALUES (1, 0e0), (2, 0e0), (1, -0e0)")
    delete_equal(lake.table(), {"n": [1]}, [0.0])
    for sql in ("SELECT 1", "ALTER TABLE t EXECUTE optimize"):
        assert [(n, math.copysign(1, p)) for n, p in lake.direct(sql, "TABLE t ORDER BY n")] == [(1, -1), (2, 1)]


def test_the_tag_and_the_private_name_of_writes_that_ended_unknown_are_removed(tmp_path, iceberg_rest):
    with lake_cluster(tmp_path, iceberg_rest.url, stall_seconds=3) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.other.create_table((lake.schema, "t"), pa.schema({"n": pa.int32()}))

        def go_down(*_) -> None:
            lake.gateway.on("", lambda _: None, ALWAYS)

        def check(sql: str, code: str) -> None:
            assert lake.run(sql) == code and lake.leftovers()
            lake.gateway.clear()
            lake.wait_until_tidy()

        lake.lose_answer("^POST .*add-snapshot", go_down)
        check("ALTER TABLE t ADD COLUMN m int", "COMMIT_UNKNOWN")
        # A new table is in doubt only once it has asked for its name.
        lake.lose_answer("^POST .*add-snapshot", go_down)
        check("CREATE TABLE u (n int)", "CATALOG_UNAVAILABLE")
        lake.gateway.on(r'^POST \S+/rename .*"name": ?"v"', go_down)
        check("CREATE TABLE v (n int)", "COMMIT_UNKNOWN")


def test_an_expiry_removes_a_tag_that_a_write_left_behind_long_ago(lake):
    lake.direct("CREATE TABLE t AS SELECT 'zoe@' AS mail", "CREATE OR REPLACE TABLE t AS SELECT 'ann@' AS mail")
    first = lake.table().history()[0].snapshot_id
    lake.table().manage_snapshots().create_tag(first, f"holdfast_private_{uuid.uuid4().hex}").commit()
    metadata = json.loads((file := on_disk(lake.table().metadata_location)).read_text())
    metadata["snapshots"][0]["timestamp-ms"] -= 2 * 86_400_000
    file.write_text(json.dumps(metadata))
    file.with_name(f".{file.name}.crc").unlink()
    lake.direct(f"ALTER TABLE t {EXPIRE}")
    assert (lake.leftovers(), holders(on_disk(lake.table().location()), "zoe@")) == ([], [])


def test_one_compaction_erases_a_partition_that_equality_deletes_have_emptied(lake):
    lake.direct("CREATE TABLE t (n, mail) WITH (partitioning = ARRAY['mail']) AS VALUES (1, 'ann@'), (2, 'zoe@')")
    delete_equal(lake.table(), {"n": [2]}, ["zoe@"])
    assert lake.direct("ALTER TABLE t EXECUTE optimize", f"ALTER TABLE t {EXPIRE}", "TABLE t") == [(1, "ann@")]
    assert not holders(on_disk(lake.table().location()), "zoe@")


def test_one_compaction_erases_a_partition_that_position_deletes_have_emptied(lake):
    lake.direct("CREATE TABLE t (n, mail) WITH (partitioning = ARRAY['mail']) AS VALUES (1, 'ann@'), (2, 'zoe@')")
    [task] = lake.table().scan("mail = 'zoe@'").plan_files()
    delete_positions(lake.table(), task.file, [0])
    assert lake.direct("ALTER TABLE t EXECUTE optimize", f"ALTER TABLE t {EXPIRE}", "TABLE t") == [(1, "ann@")]
    assert not holders(on_disk(lake.table().location()), "zoe@")


def test_one_compaction_erases_an_emptied_partition_of_an_earlier_partitioning(lake):
    lake.direct("CREATE TABLE t (n, mail) WITH (partitioning = ARRAY['mail']) AS VALUES (1, 'ann@'), (2, 'zoe@')")
    lake.direct("ALTER TABLE t SET PROPERTIES partitioning = ARRAY[]")
    delete_equal(lake.table(), {"n": [2]}, [])
    assert lake.direct("ALTER TABLE t EXECUTE optimize", f"ALTER TABLE t {EXPIRE}", "TABLE t") == [(1, "ann@")]
    assert not holders(on_disk(lake.table().location()), "zoe@")


def test_an_expiry_without_a_threshold_heeds_the_tables_longer_retention(lake):
    name, day_ms = f"local.default.{lake.schema}", 86_400_000
    retention = f"MAP(ARRAY['history.expire.max-snapshot-age-ms'], ARRAY['{90 * day_ms}'])"
    lake.direct(f"CREATE TABLE {name} WITH (extra_properties = {retention}) AS SELECT 1 AS n")
    log = lake.direct(
        f"INSERT INTO {name} VALUES 2", f'SELECT file FROM local.default."{lake.schema}$metadata_log_entries"'
    )
    file, count = on_disk(max(log)[0]), f'SELECT count(*) FROM local.default."{lake.schema}$snapshots"'
    file.write_text(re.sub(r'(?<=-ms":)\d+', lambda time: str(int(time[0]) - 30 * day_ms), file.read_text()))
    assert lake.direct(f"ALTER TABLE {name} EXECUTE expire_snapshots", count) == [(2,)]
    assert lake.direct(f"ALTER TABLE {name} EXECUTE expire_snapshots(retention_threshold => '7d')", count) == [(1,)]


def test_an_expiry_that_loses_sight_of_its_table_looks_again(tmp_path, iceberg_rest):
    def rename(request):
        answer = request.forward()
        lake.other.rename_table((lake.schema, "t"), (lake.schema, "u"))
        # That hides it from both passes of one search.
        lake.gateway.on(rf"^GET \S+{lake.schema}/tables/u\b", lambda _: Answer.of_catalog(403, "ForbiddenException"), 2)
        return answer

    with lake_cluster(tmp_path, iceberg_rest.url, sweep_seconds=3600) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct("CREATE TABLE t AS SELECT 'zoe@' AS mail", "DELETE FROM t", "ALTER TABLE t EXECUTE optimize")
        folder = on_disk(lake.table().location())
        lake.gateway.on("^POST .*remove-snapshot-ref", rename)
        assert (lake.run(f"ALTER TABLE t {EXPIRE}"), holders(folder, "zoe@")) == ("complete", [])


@pytest.mark.parametrize("case", ["control", "compacted before"])
def test_an_earlier_compaction_keeps_no_erased_partition(new_cluster, tmp_path, case):
    client = new_cluster(None, coordinator={"catalog": f"w=warehouse:{tmp_path}/w"}).start(1, 1).client()
    for sql in [
        "CREATE TABLE t (n, mail) WITH (partitioning = ARRAY['mail']) AS VALUES (1, 'ann@'), (2, 'zoe@')",
        "INSERT INTO t VALUES (3, 'zoe@')",
        *(["ALTER TABLE t EXECUTE optimize"] if case != "control" else []),
        "DELETE FROM t WHERE mail = 'zoe@'",
        "ALTER TABLE t EXECUTE optimize",
        f"ALTER TABLE t {EXPIRE}",
    ]:
        client.query(sql, catalog="w", schema="default")
    assert holders(tmp_path / "w", "zoe@") == []


BY_MAIL = "partitioning = ARRAY['mail']"


def holders_after_erasure(lake):
    rows = lake.direct("ALTER TABLE t EXECUTE optimize", f"ALTER TABLE t {EXPIRE}", "SELECT mail FROM t")
    assert ("zoe@",) not in rows
    return holders(on_disk(lake.table().location()), "zoe@")


@pytest.mark.parametrize("case", ["control", "partitioned later"])
def test_position_deletes_empty_a_partition_beside_files_of_an_earlier_partitioning(lake, case):
    lake.direct(f"CREATE TABLE t (n int, mail varchar) {f'WITH ({BY_MAIL})' * (case == 'control')}")
    lake.direct("INSERT INTO t VALUES (1, 'ann@'), (2, 'bob@')")
    if case != "control":
        lake.direct(f"ALTER TABLE t SET PROPERTIES {BY_MAIL}")
    lake.direct("INSERT INTO t VALUES (3, 'zoe@'), (4, 'cat@')")
    [task] = lake.table().scan("mail = 'zoe@'").plan_files()
    delete_positions(lake.table(), task.file, [0])
    assert holders_after_erasure(lake) == []


@pytest.mark.parametrize("who", ["holdfast", "pyiceberg"])
def test_a_partition_that_had_another_engines_delete_file_is_erased(lake, who):
    lake.direct(f"CREATE TABLE t (n, mail) WITH ({BY_MAIL}) AS VALUES (1, 'ann@'), (2, 'zoe@'), (3, 'zoe@')")
    [task] = lake.table().scan("mail = 'zoe@'").plan_files()
    delete_positions(lake.table(), task.file, [0])
    lake.direct("DELETE FROM t WHERE mail = 'zoe@'") if who == "holdfast" else lake.table().delete("mail = 'zoe@'")
    assert holders_after_erasure(lake) == []
