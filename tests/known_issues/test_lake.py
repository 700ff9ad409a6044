"""What is left open in automatic upkeep and in external tables."""

import threading

import pytest

from harness import Client
from harness.known_issues import outcome, scene
from harness.system.relay import Relay
from harness.workloads.upkeep import tended
from harness.workloads.writes import Place
from tests.catalogs.test_external_tables import create, place, replace, with_configs  # noqa: F401


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/writes-late-acceptance-meets-a-job.md")
def test_a_statement_that_is_slow_to_reach_the_ledger_does_not_fail_for_a_job(new_cluster, etcd, tmp_path):
    """The freeze races with that write."""

    def compact_before_its_acceptance():
        if (cluster.folder / "store/writes/held_up").exists():
            slow.freeze()
            counts.extend(own.run("ALTER TABLE t EXECUTE optimize(automatic => true)"))
            threading.Timer(1, slow.thaw).start()
        else:
            relay.before[b"held_up"] = compact_before_its_acceptance

    with scene(), Relay(etcd.members[0].endpoint) as relay:
        ledger, counts = etcd.new_url(), []
        cluster = new_cluster(None, ledger=ledger, coordinator={"catalog": f"w=warehouse:{tmp_path}/w"}).start(1, 1)
        own = Place(cluster.client(), "w", "")
        own.run(f"CREATE TABLE t (n) WITH ({tended()}) AS VALUES 1, 2")
        own.run("INSERT INTO t VALUES 3")
        slow = cluster.add_coordinator(ledger=f"etcd://{relay.endpoint}/{ledger.rpartition('/')[2]}")
        cluster.wait_ready()
        relay.before[b"held_up"] = compact_before_its_acceptance
        updated = outcome(Client([slow.url]), f"UPDATE w.{own.schema}.t SET n = 9 WHERE n = 1", id="held_up")
        assert counts == [(3,)]
    assert updated == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-external-drop-has-no-condition.md")
def test_a_drop_spares_a_table_that_takes_the_name_while_its_request_is_on_its_way(place):  # noqa: F811
    def replace_first(request):
        if "AWSGlue.DeleteTable" in request.headers.values():
            replace(place, folder.name)
        return request.forward()

    folder = place.folder({"a": "1\n"})
    place.rows(create(folder.name, folder))
    place.gateway.on(folder.name, replace_first, float("inf"))
    place.rows(f"DROP TABLE g.db.{folder.name}")
    assert folder.name in [it["Name"] for it in place.glue.get_tables(DatabaseName="db")["TableList"]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-another-nodes-config-is-read.md")
def test_no_node_reads_the_config_of_another(place, new_cluster):  # noqa: F811
    with scene():
        cluster, [_, of_peer, _] = with_configs(place, new_cluster, "coordinator", "coordinator", "worker")
        client = Client([cluster.coordinators[0].url])
        outcome(client, create(of_peer.name, of_peer, "s varchar"))
    assert outcome(client, f"TABLE g.db.{of_peer.name}") in ("PERMISSION_DENIED", "TABLE_NOT_FOUND")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-csv-notes-that-look-like-rows.md")
@pytest.mark.parametrize(
    "text", ["town\nBonn\nKiel\n(2 rows)\n", "Bonn,west\nKiel,north\n"], ids=["footer", "no header"]
)
def test_a_csv_file_gives_its_rows_or_is_refused(new_cluster, tmp_path, text):
    with scene():
        (tmp_path / "tables/t").mkdir(parents=True)
        (tmp_path / "tables/t/towns.csv").write_text(text)
        client = new_cluster(tmp_path / "tables").start(1, 1).client()
    assert outcome(client, "SELECT count(*) FROM t") in ([(2,)], "CORRUPT_FILE")
