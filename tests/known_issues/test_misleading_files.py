"""Files and folders that look sound, and do not hold what their writer meant."""

import struct
from email.utils import formatdate

import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog
from sqlalchemy import text
from sqlalchemy.exc import DatabaseError

from harness.known_issues import outcome, scene
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import s3_env
from harness.tables import footers
from harness.tables.iceberg import NAMESPACE, folder_catalog
from tests.test_manifest_lists import append, change_summary, path_of, rewrite_list
from tests.test_messy_files import write
from tests.test_overwritten_files import parquet, table_in_bucket

UNSEEN_DAMAGE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/tables-damage-that-looks-sound.md"
)


def int64(value: int) -> bytes:
    return struct.pack("<q", value)


def refuse_commits(catalog: SqlCatalog) -> None:
    """A writer then fails after it has written its metadata file."""
    with catalog.engine.begin() as database:
        database.execute(text("CREATE TRIGGER down BEFORE UPDATE ON iceberg_tables BEGIN SELECT RAISE(ABORT, ''); END"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-failed-commit-by-location.md")
def test_a_table_that_is_read_by_location_has_no_rows_of_a_failed_commit(new_cluster, tmp_path):
    with scene():
        catalog, tables = folder_catalog(tmp_path)
        table = catalog.create_table(f"{NAMESPACE}.t", pa.schema({"n": pa.int64()}))
        table.append(pa.table({"n": [1]}))
        refuse_commits(catalog)
        with pytest.raises(DatabaseError):
            table.append(pa.table({"n": [2]}))
        assert table.refresh().scan().to_arrow()["n"].to_pylist() == [1]
        answer = outcome(new_cluster(tables).start(1, 1).client(), "SELECT n FROM t ORDER BY n")
    assert answer in ([(1,)], "NOT_SUPPORTED")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-cut-list-without-signs.md")
def test_a_cut_manifest_list_without_totals_or_a_parent_loses_no_row(new_cluster, tmp_path):
    with scene():
        catalog, tables = folder_catalog(tmp_path)
        table = catalog.create_table(f"{NAMESPACE}.t", pa.schema({"n": pa.int64()}))
        append(table, 1, 2)
        parents = path_of(table.current_snapshot().manifest_list)
        append(table, 4)
        parents.unlink()
        change_summary(table, lambda _: {"operation": "append"})
        # What a cut leaves if the third manifest begins a new block.
        rewrite_list(table, slice(2))
        answer = outcome(new_cluster(tables).start(1, 1).client(), "SELECT sum(n) FROM t")
    assert answer in ([(7,)], "CORRUPT_FILE")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-folder-that-is-being-replaced.md")
def test_a_folder_whose_writer_stages_nothing_gives_no_part_of_its_rows(new_cluster, tables):
    with scene():
        files = [write(tables / f"t/{n}.parquet", {"n": [n]}) for n in (1, 2)]
        client = new_cluster(tables).start(1, 1).client()
        assert outcome(client, "SELECT sum(n) FROM t") == [(3,)]
        for file in files:
            file.unlink()
        write(tables / "t/4.parquet", {"n": [4]})
        answer = outcome(client, "SELECT sum(n) FROM t")
        write(tables / "t/8.parquet", {"n": [8]})
    assert answer in ([(3,)], "SNAPSHOT_GONE")


@UNSEEN_DAMAGE
def test_a_maximum_that_is_too_low_loses_no_row(new_cluster, tables):
    with scene():
        file = footers.File({"n": [1, 2, 9]})
        _, statistics = file.chunk()[12]
        # Parquet's `max` and `max_value`.
        statistics[1][1] = statistics[5][1] = int64(8)
        (tables / "t").mkdir()
        (tables / "t/0.parquet").write_bytes(bytes(file))
        answer = outcome(new_cluster(tables).start(1, 1).client(), "SELECT n FROM t WHERE n = 9")
    assert answer in ([(9,)], "CORRUPT_FILE")


@UNSEEN_DAMAGE
def test_a_flipped_bit_in_a_file_without_checksums_is_noticed(new_cluster, tables):
    """The value stays within the bounds that the footer gives."""
    with scene():
        file = footers.File({"n": [1, 2, 9]}, compression="none")
        assert file.body.count(int64(2)) == 1
        file.body = file.body.replace(int64(2), int64(2 | 1))
        (tables / "t").mkdir()
        (tables / "t/0.parquet").write_bytes(bytes(file))
        answer = outcome(new_cluster(tables).start(1, 1).client(), "SELECT sum(n) FROM t")
    assert answer == "CORRUPT_FILE"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-overwrite-that-keeps-its-time.md")
def test_an_overwrite_in_a_buckets_second_of_the_acceptance_gives_the_old_answer_or_an_error(new_cluster, s3, tmp_path):
    def in_that_second(request: Request) -> Answer:
        answer = request.forward()
        answer.headers = [(name, second if name.lower() == "last-modified" else it) for name, it in answer.headers]
        return answer

    def put(*ids: int) -> None:
        with table.io.new_output(file).create(overwrite=True) as output:
            output.write(parquet(*ids))

    with scene(), Gateway(s3.endpoint) as gateway:
        url, table = table_in_bucket(s3, tmp_path)
        file = f"{url}/t/data/0.parquet"
        put(1, 2, 9)
        table.add_files([file])
        cluster = new_cluster(url, env=s3_env(gateway.url)).start(1, 0)
        second = formatdate(usegmt=True)
        cluster.client().submit("SELECT sum(id) FROM t", id="q")
        put(1, 5, 9)
        gateway.on("data/0.parquet", in_that_second, float("inf"))
        cluster.add_worker()
        answer = outcome(cluster.client(), "SELECT sum(id) FROM t", id="q")
    assert answer in ([(12,)], "SNAPSHOT_GONE")
