"""The files that a `DROP` or an expiry frees wait for imports that are under way, and then go whoever collects."""

import contextlib
import itertools
import os
import random
import time

import pytest

from harness import Client, QueryFailed, wait_until
from harness.system.files import matches
from harness.workloads.lake import ALWAYS, Lake, lake_cluster
from harness.workloads.shared_files import files_below, import_files, needed_files, on_disk
from tests.test_shared_files import (
    EXPIRE,
    ORPHANS,
    SEEDS,
    add_table,
    break_a_lookup,
    create,
    create_in_warehouse,
    load,
    make_old,
    missing,
    own_files,
)

pytestmark = pytest.mark.xdist_group("delayed_deletion")
WAITING_EXPIRY = "EXECUTE expire_snapshots(retention_threshold => '1ms')"
# So that nothing is deleted before a test starts another coordinator.
NO_SWEEPS = {"sweep_seconds": 3600}


@pytest.fixture
def start(tmp_path, iceberg_rest):
    def start(option: str = "", **settings) -> Lake:
        more = [f"local=warehouse:{tmp_path}/warehouse"]
        own = lake_cluster(tmp_path / "cluster", iceberg_rest.url + option, more_catalogs=more, **settings)
        return Lake(*stack.enter_context(own), iceberg_rest.pyiceberg())

    iceberg_rest.clear()
    with contextlib.ExitStack() as stack:
        yield start


def let_the_delay_pass(lake: Lake) -> None:
    """The coordinator dies, and its successor waits for nothing."""
    lake.cluster.coordinators[0].kill()
    catalogs = lake.cluster.settings["coordinator"]["catalog"]
    lake.cluster.add_coordinator(catalog=catalogs, deletion_delay_seconds=0, sweep_seconds=1)


def wait_for_sweeps(lake: Lake) -> None:
    """Until the collector has looked at a write that came after all others."""
    query, ledger = lake.submit("CREATE TABLE later AS SELECT 1 AS n"), lake.cluster.folder / "ledger"
    assert lake.ending(query) == "complete"
    wait_until(lambda: not (ledger / "live" / query).exists(), "the write to be retired")
    wait_until(lambda: not matches(ledger, f"verdict/{query}.*"), "the write to be collected")


def expire_old_rows(lake: Lake, catalog: str):
    """Returns the table's name and folder, and the files that have just been freed."""
    if catalog == "warehouse":
        name, table = create_in_warehouse(lake)
    else:
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        name, table = "t", lake.table()
    freed = files_below(folder := on_disk(table.location()))
    lake.direct(f"CREATE OR REPLACE TABLE {name} AS SELECT 2 AS n")
    time.sleep(0.01)
    lake.direct(f"ALTER TABLE {name} {WAITING_EXPIRY}")
    assert freed and not missing(freed)
    return name, folder, freed


@pytest.mark.parametrize("option", ["", "?vended-credentials=true"])
def test_files_that_are_imported_after_their_tables_drop_stay_and_the_others_go(start, option):
    lake = start(option)
    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    source = lake.table()
    lake.direct("INSERT INTO t VALUES 2")
    folder, files = on_disk(source.location()), needed_files([lake.table()])
    assert lake.run("DROP TABLE t") == "complete"
    wait_for_sweeps(lake)
    assert not missing(files)
    # Only a catalog that vends the credentials has to keep the table meanwhile.
    assert bool(lake.leftovers()) == bool(option)
    import_files(create(lake, "u"), source)
    imported = needed_files([load(lake, "u")]) & files
    let_the_delay_pass(lake)
    wait_until(lambda: missing(files) >= files - imported and not matches(folder, "**/_*"), "the other files to go")
    assert imported and not missing(imported)
    lake.wait_until_tidy()


def test_files_that_are_imported_after_their_expiry_stay_and_the_others_go(start):
    lake = start(**NO_SWEEPS)
    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    source = lake.table()
    freed = files_below(folder := on_disk(source.location()))
    lake.direct("CREATE OR REPLACE TABLE t AS SELECT 2 AS n", f"ALTER TABLE t {WAITING_EXPIRY}")
    assert not lake.table().snapshot_by_id(source.current_snapshot().snapshot_id) and not missing(freed)
    import_files(create(lake, "u"), source)
    lake.direct("ALTER TABLE t RENAME TO renamed")
    let_the_delay_pass(lake)
    wait_until(lambda: not matches(folder, "**/_*"), "the collector")
    assert missing(freed) == {file for file in freed if file.suffix == ".avro"}
    assert not missing(needed_files([load(lake, "u"), load(lake, "renamed")]))


def test_the_files_that_a_warehouses_expiry_has_freed_go_though_its_coordinator_dies(start):
    _, folder, freed = expire_old_rows(lake := start(**NO_SWEEPS), "warehouse")
    kept = files_below(folder) - freed
    let_the_delay_pass(lake)
    wait_until(lambda: not matches(folder, "**/_*"), "the collector")
    assert files_below(folder) == kept


@pytest.mark.parametrize("catalog", ["warehouse", "rest"])
def test_waiting_files_are_no_orphans_and_an_expiry_without_a_threshold_erases_them(start, catalog):
    """In the warehouse, the second expiry has no snapshot to remove."""
    name, folder, freed = expire_old_rows(lake := start(**NO_SWEEPS), catalog)
    make_old(folder)
    lake.direct(f"ALTER TABLE {name} {ORPHANS}")
    assert not missing(freed)
    lake.direct(f"ALTER TABLE {name} {EXPIRE}")
    assert missing(freed) == freed and not matches(folder, "**/_*")
    assert lake.direct(f"TABLE {name}") == [(2,)]


@pytest.mark.parametrize("dropper", ["holdfast", "another engine"])
def test_waiting_files_go_though_their_table_is_dropped(start, dropper):
    _, folder, _ = expire_old_rows(lake := start(**NO_SWEEPS), "rest")
    lake.direct("DROP TABLE t") if dropper == "holdfast" else lake.other.purge_table((lake.schema, "t"))
    let_the_delay_pass(lake)
    wait_until(lambda: not files_below(folder) and not matches(folder, "**/_*"), "the files to go")


def test_the_files_of_an_insert_that_has_lost_to_a_drop_go(start):
    def drop_first(request):
        lake.direct("DROP TABLE t")
        return request.forward()

    lake = start()
    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    before = files_below(folder := on_disk(lake.table().location()) / "data")
    lake.gateway.on("^POST .*add-snapshot", drop_first)
    assert lake.run("INSERT INTO t VALUES 2") == "COMMIT_CONFLICT"
    wait_until(lambda: files_below(folder) == before, "only the dropped table's own files to wait")


@pytest.mark.parametrize("seed", SEEDS)
def test_random_deleters_and_late_importers_while_coordinators_die_and_lookups_fail(start, seed):
    """Each round's statements run on a coordinator that does not collect, so its imports always come in time."""
    lake, rng, numbers, names = start(**NO_SWEEPS), random.Random(seed), itertools.count(), []
    cluster, catalogs = lake.cluster, lake.cluster.settings["coordinator"]["catalog"]
    coordinator = cluster.coordinators[0]

    def replace_coordinator(**settings):
        nonlocal coordinator
        coordinator.kill()
        coordinator = cluster.add_coordinator(catalog=catalogs, port=int(coordinator.url.rsplit(":")[-1]), **settings)

    def needed():
        return needed_files(load(lake, name) for name in names)

    def take_back(earlier) -> None:
        names.append(new := f"t{next(numbers)}")
        if rng.random() < 0.5:
            lake.other.register_table((lake.schema, new), earlier.metadata_location)
        else:
            import_files(create(lake, new), earlier)

    folders = set()
    for _ in range(2):
        freed = set()
        for step in range(14):
            while len(names) < 2 or (len(names) < 5 and rng.random() < 0.3):
                add_table(lake, rng, names, f"t{next(numbers)}")
            table = load(lake, name := rng.choice(names))
            earlier, alter = rng.choice(table.snapshots()).snapshot_id, f"ALTER TABLE {name}"
            if rng.random() < 0.2:
                table.manage_snapshots().create_tag(earlier, f"tag{next(numbers)}").commit()
            changes = [f"INSERT INTO {name} VALUES {step}", f"CREATE OR REPLACE TABLE {name} AS SELECT {step} AS n"]
            changes += [f"{alter} EXECUTE optimize", f"{alter} EXECUTE rollback_to_snapshot({earlier})"]
            deleters = [
                f"DROP TABLE {name}",
                f"{alter} {WAITING_EXPIRY}",
                f"{alter} {WAITING_EXPIRY}",
                f"{alter} {EXPIRE}",
            ]
            sql, before, own = rng.choice(rng.choice([changes, deleters])), needed(), own_files(table)
            assert lake.run(sql) == "complete", (step, sql)
            if sql.startswith("DROP"):
                names.remove(name)
            folders.add(on_disk(table.location()))
            freed |= own - needed()
            if sql in deleters[:-1]:
                assert not missing(before), (step, sql)
                if rng.random() < 0.4:
                    take_back(table)
            freed -= (after := needed())
            assert not missing(after), (step, sql)

        break_a_lookup(lake, rng, names, "")
        replace_coordinator(deletion_delay_seconds=1, sweep_seconds=1)
        time.sleep(rng.uniform(0, 2))
        replace_coordinator(deletion_delay_seconds=1, sweep_seconds=1)
        lake.gateway.on("^GET ", lambda request: request.forward(), ALWAYS)
        wait_until(lambda: not any(matches(it, "metadata/_*") for it in folders), "the collector")
        assert not missing(needed())
        assert missing(freed) == freed
        replace_coordinator(**NO_SWEEPS)


def test_with_vended_credentials_a_dropped_importer_keeps_no_file_from_being_erased(start):
    lake = start("?vended-credentials=true")
    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    [file] = on_disk(lake.table().location()).rglob("*.parquet")
    import_files(create(lake, "u"), lake.table())
    lake.direct("DROP TABLE u", "TRUNCATE TABLE t", f"ALTER TABLE t {EXPIRE}")
    assert not file.exists()


@pytest.mark.parametrize("option", ["", "?vended-credentials=true"])
def test_orphans_go_from_the_folder_of_a_dropped_table_whose_own_files_wait(start, option):
    lake = start(option)
    lake.direct("CREATE TABLE t AS SELECT 1 AS n")
    waiting = files_below(folder := on_disk(location := lake.table().location()))
    lake.direct("DROP TABLE t")
    wait_for_sweeps(lake)
    create(lake, "u", location=location)
    (orphan := folder / "data/orphan.parquet").touch()
    for file in {*waiting, orphan}:
        os.utime(file, (time.time() - 8 * 86_400,) * 2)
    lake.direct(f"ALTER TABLE u {ORPHANS}")
    assert missing({*waiting, orphan}) == {orphan}


def test_a_write_under_an_expired_id_leaves_no_ticket(start):
    lake = start(retention_seconds=2)
    query = lake.submit("CREATE TABLE t AS SELECT 1 AS n")
    assert lake.ending(query) == "complete"
    wait_until(lambda: lake.client.request("GET", f"/v1/queries/{query}").status == 410, "the write to expire")
    lake.cluster.coordinators[0].kill()
    client = Client([lake.cluster.add_coordinator().url])
    with pytest.raises(QueryFailed, match="has expired"):
        client.submit("INSERT INTO t VALUES 2", id=query, catalog="lake", schema=lake.schema)
    wait_until(lambda: not matches(lake.cluster.folder / "store", "writes/*/*"), "its note to go")
    assert not matches(on_disk(lake.table().location()), "**/_pending-*")
