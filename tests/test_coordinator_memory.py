"""What a coordinator plans, owns and takes over fits its memory, and its limits refuse no ordinary work."""

import datetime as dt
import hashlib
import itertools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest

from bench import huge_table
from harness import Cluster, wait_until
from harness.cluster.illness import ahead_of_other_programs
from harness.known_issues import Submission, happens, outcome
from harness.tables.footers import BINARY, I32, File

MIB = 1 << 20
FILES_A_DAY = 10_959


def with_comment(blanks: int) -> str:
    return f"SELECT value FROM range(10) /*{' ' * blanks}*/"


def fill(url: str, token: str | None = None) -> list[str]:
    """Sends texts of 1 MB until one is refused, and returns the ids of the others."""
    accepted = []
    while (sent := Submission(url, with_comment(1_000_000), token=token)).wait() == 201:
        accepted.append(sent.id)
        assert len(accepted) < 100
    assert (sent.status, sent.code) == (429, "OVERLOADED")
    return accepted


def last_days(days: int) -> str:
    since = huge_table.LAST_DAY - dt.timedelta(days - 1)
    return f"SELECT count(*), sum(lane) FROM events WHERE happened >= TIMESTAMP '{since}'"


@pytest.mark.parametrize("settings", [{"live_query_memory": "128MiB"}, {"memory": "512MiB"}], ids=["own", "derived"])
def test_the_texts_of_live_queries_fit_a_coordinator(new_cluster, tables, small_machines, settings):
    def send(blanks: int) -> int:
        return Submission(url, with_comment(blanks)).wait()

    cluster = new_cluster(tables, coordinator=settings).start(1, 0)
    url, machines = cluster.urls()[0], small_machines(cluster, 512 * MIB)
    assert [send(10) for _ in range(160)] == [201] * 160

    for _ in range(160):
        status = send(4_000_000)
        assert not machines.outgrown()
        assert status in (201, 429)


def test_a_limit_follows_the_coordinators_memory_unless_it_is_set(new_cluster, tables):
    """A user alone gets half of the limit, which is a quarter of the memory."""
    cluster = new_cluster(tables, coordinator={"memory": "128MiB"})
    derived, overridden = cluster.add_coordinator(), cluster.add_coordinator(live_query_memory="16MiB")
    assert [len(fill(node.url)) for node in (derived, overridden)] == [16, 8]


def test_a_coordinator_with_little_memory_serves_a_page_larger_than_its_allowances(new_cluster, tables):
    client = new_cluster(tables, coordinator={"memory": "128MiB"}).start(1, 1).client()
    rows = client.query(f"SELECT rpad('', 6000000 + value, 'x') FROM range(3) /*{' ' * 3_000_000}*/").rows
    assert sorted(len(text) for (text,) in rows) == [6_000_000, 6_000_001, 6_000_002]


def test_a_user_whose_share_is_full_keeps_nobody_else_out_and_gets_it_back(new_cluster, tables, security):
    options = security.cluster_options(live_query_memory="16MiB")
    cluster = new_cluster(tables, **options).start(1, 0, **security.client_options())
    bob, ann = (cluster.client(**security.client_options(user)) for user in ("bob", "ann"))

    def send(client, query: str) -> int:
        return client.request("PUT", f"/v1/queries/{query}", {"sql": with_comment(1_000_000)}).status

    assert [send(bob, f"bob{n}") for n in range(10)] == [201] * 8 + [429] * 2
    assert send(bob, "bob0") == 200
    assert send(ann, "ann0") == 201

    for n in range(8):
        bob.cancel(f"bob{n}")
    for n in range(10, 17):
        wait_until(lambda n=n: send(bob, f"bob{n}") == 201, "room")


def orphans_of_three(cluster: Cluster) -> list[str]:
    """Of three full coordinators one is left, which has room for only some of the others' queries."""
    *lost, left = cluster.coordinators
    queries = [query for node in cluster.coordinators for query in fill(node.url)]
    assert len(queries) == 24
    for node in lost:
        node.kill()
    wait_until(lambda: left.events("takeover") >= 4, "takeovers")
    wait_until(lambda: "no room for an orphan" in left.process.log.read_text(), "one that does not fit")
    return queries


def test_orphans_are_claimed_as_room_becomes_free(new_cluster, tables):
    cluster = new_cluster(tables, coordinator={"live_query_memory": "16MiB"}).start(3, 0)
    queries = orphans_of_three(cluster)
    assert cluster.coordinators[0].events("takeover") <= 5

    cluster.add_worker()

    client = cluster.client()
    assert [len(client.result(query).rows) for query in queries] == [10] * 24


def test_an_orphan_waits_for_a_coordinator_with_room(new_cluster, tables):
    cluster = new_cluster(tables, coordinator={"live_query_memory": "16MiB"}).start(1, 0)
    query, *_ = fill(cluster.urls()[0])
    cluster.coordinators[0].kill()
    peer = cluster.add_coordinator(live_query_memory="1MiB", stall_seconds=1)
    wait_until(lambda: "no room for an orphan" in peer.process.log.read_text(), "the peer's refusal")
    assert not happens(lambda: cluster.client().status(query)["error"], 8)

    cluster.add_coordinator(live_query_memory="64MiB")
    cluster.add_worker()

    assert len(cluster.client().result(query).rows) == 10


def test_an_orphan_for_which_no_room_becomes_free_fails_at_its_time_limit(new_cluster, tables):
    cluster = new_cluster(tables, coordinator={"live_query_memory": "16MiB"}).start(1, 0)
    query, *_ = fill(cluster.urls()[0])
    cluster.coordinators[0].kill()

    cluster.add_coordinator(live_query_memory="1MiB", time_limit_seconds=1)

    error = cluster.client().wait_ended(query)["error"]
    assert error["code"] == "EXCEEDED_TIME_LIMIT" and "--live-query-memory" in error["message"]


def test_a_query_for_which_no_peer_has_room_stays_with_its_owner_during_a_notice(new_cluster, tables):
    cluster = new_cluster(tables).start(1, 0)
    owner, query = cluster.coordinators[0], Submission(cluster.urls()[0], with_comment(1_000_000))
    assert query.wait() == 201
    peer = cluster.add_coordinator(live_query_memory="1MiB", stall_seconds=1)

    owner.notice(120)
    wait_until(lambda: "no room for an orphan" in peer.process.log.read_text(), "the peer's refusal")
    assert not happens(lambda: cluster.client().status(query.id)["error"], 4)
    cluster.add_worker()

    assert len(cluster.client().result(query.id).rows) == 10


@pytest.mark.parametrize(
    "memory", [{"planning_memory": "256MiB", "live_query_memory": "256MiB"}, {"memory": "1GiB"}], ids=["own", "derived"]
)
def test_the_files_of_all_plans_together_fit_a_coordinator(new_cluster, tables, small_machines, monkeypatch, memory):
    days = 5
    monkeypatch.setattr(huge_table, "DAYS", days)
    huge_table.write(tables / "events", FILES_A_DAY * days, 1)
    settings = memory | {"listed_files": FILES_A_DAY * days}
    cluster = new_cluster(tables, coordinator=settings).start(1, 0)
    url, machines = cluster.urls()[0], small_machines(cluster)
    control = Submission(url, last_days(days))
    assert control.wait() == 201
    cluster.client().cancel(control.id)

    statuses = {sent.wait() for sent in [Submission(url, last_days(days)) for _ in range(32)]}

    assert not machines.outgrown()
    assert 201 in statuses and statuses <= {201, 429}


def test_the_footers_of_one_plan_fit_a_coordinator_together(new_cluster, tables, small_machines):
    """Each is 100 KB in its file, and 10 MB once its long name is in the path of every column."""
    file = File({"a": pa.array([1])}, store_schema=False)
    group = {3: [I32, 0], 4: [BINARY, b"g" * 100_000], 5: [I32, 100]}
    file.schema[1:] = [group, *(file.schema[1] | {4: [BINARY, b"%d" % n]} for n in range(100))]
    file.row_groups.clear()
    file.footer[3][1] = 0
    del file.footer[7]
    for name, count in {"few": 2, "many": 200}.items():
        (tables / name).mkdir()
        for n in range(count):
            (tables / name / f"{n}.parquet").write_bytes(bytes(file))
    cluster = new_cluster(tables, coordinator={"planning_memory": "128MiB"}).start(1, 1)
    client, machines = cluster.client(), small_machines(cluster)
    assert outcome(client, "SELECT count(*) FROM few") == [(0,)]

    def answer() -> str | None:
        """A 429 says that the last try's threads have yet to stop."""
        sent = Submission(cluster.urls()[0], "SELECT count(*) FROM many")
        return None if sent.wait() == 429 else sent.code or f"status {sent.status}"

    # What a refused plan has read must not pile up from one try to the next.
    for _ in range(10):
        assert wait_until(answer, "an answer") == "QUERY_TOO_COMPLEX"

    assert not machines.outgrown()


def test_a_scan_of_half_a_million_listed_files_is_accepted_and_taken_over(
    new_cluster, tables, small_machines, monkeypatch
):
    """On the machines that docs/operations.md asks for. Only the last day's files exist."""
    days = 45
    monkeypatch.setattr(huge_table, "DAYS", days)
    huge_table.write(tables / "events", 500_000 // days * days, 1)
    cluster = new_cluster(tables, coordinator={"listed_files": 500_000}).start(2, 0)
    client, machines = cluster.client(), small_machines(cluster, 8 << 30)

    sent = Submission(cluster.urls()[0], last_days(days))
    assert sent.wait() == 201
    cluster.coordinators[0].kill()

    client.wait_for(sent.id, lambda status: status["owner"] == cluster.coordinators[0].id)
    assert not machines.outgrown()


def test_a_burst_of_one_users_dashboards_and_long_lists_are_not_refused(
    cluster_with_users, security, services, write_table
):
    """With no worker at first, so that all are live at once. Only a user who is authenticated has every account."""
    write_table("t", "SELECT range AS a, md5(range::varchar) AS name FROM range(100)")
    cluster, token = cluster_with_users(0, **services), security.tokens["ann"]
    client, url = cluster.client(token=token), cluster.urls()[0]
    evens = range(0, 200_000, 2)
    lists = {"a": map(str, evens), "name": (f"'{hashlib.md5(b'%d' % n).hexdigest()}'" for n in evens)}

    def send(n: int) -> Submission:
        (sent := Submission(url, f"SELECT count(*) + {n} FROM t", token=token, **{"class": "dashboard"})).wait()
        return sent

    with ThreadPoolExecutor(64) as pool:
        burst = list(pool.map(send, range(1200)))
        listed = [
            Submission(url, f"SELECT count(*) FROM t WHERE {column} IN ({','.join(values)})", token=token)
            for column, values in lists.items()
        ]
        assert {sent.wait() for sent in [*burst, *listed]} == {201}
        cluster.add_worker()

        assert list(pool.map(lambda sent: client.result(sent.id).rows, burst)) == [[(100 + n,)] for n in range(1200)]
    assert [client.result(sent.id).rows for sent in listed] == [[(50,)]] * 2


def make_a_huge_metadata_file(table: Path) -> None:
    (table / "metadata").mkdir(parents=True)
    with (table / "metadata" / "v1.metadata.json").open("w") as sparse:
        sparse.truncate(2 << 30)


def make_a_maze_of_links(table: Path) -> None:
    """Each of 20 folders has two links to the next."""
    folders = [table, *(table.with_name(f".{n}") for n in range(20))]
    for folder, following in itertools.pairwise(folders):
        folder.mkdir()
        for name in "ab":
            (folder / (name * 100)).symlink_to(following)
    folders[-1].mkdir()
    for n in range(200):
        (folders[-1] / f"{n}.parquet").write_bytes(b"PAR1")


@pytest.mark.parametrize("make", [make_a_huge_metadata_file, make_a_maze_of_links])
def test_what_is_read_from_a_disk_counts_against_its_plan(make, new_cluster, tables, small_machines):
    cluster = new_cluster(tables, coordinator={"planning_memory": "128MiB"}).start(1, 0)
    machines = small_machines(cluster)
    make(tables / "t")
    sent = Submission(cluster.urls()[0], "TABLE t")
    assert (sent.wait(), sent.code) == (400, "QUERY_TOO_COMPLEX")
    assert not machines.outgrown()


def test_the_notes_of_many_wide_tables_are_swept_a_few_at_a_time(new_cluster, tmp_path, small_machines):
    settings = {"catalog": f"w=warehouse:{tmp_path}/warehouse", "sweep_seconds": 3600}
    # Each table takes seconds to plan, and planning's deadline is on the wall clock.
    with ahead_of_other_programs():
        cluster = new_cluster(None, coordinator=settings).start(1, 0)
    column = f"c{'x' * 450} row({','.join(f'f{n} int' for n in range(15_000))})"
    for n in range(32):
        cluster.client().query(f"CREATE TABLE w.default.t{n} ({column})")
    cluster.coordinators[0].kill()
    (swept := cluster.folder / "ledger" / "cluster" / "swept.leftovers").unlink(missing_ok=True)

    machines = small_machines(cluster)
    cluster.add_coordinator(sweep_seconds=1)
    wait_until(lambda: machines.outgrown() or swept.exists(), "a sweep")
    assert not machines.outgrown()


@pytest.mark.parametrize("chain", ["({})", "NOT NOT ({})"])
def test_chains_of_conditions_in_brackets_add_up(new_cluster, tables, chain):
    def condition(chains: int) -> str:
        return " OR ".join(
            chain.format(" OR ".join(f"value > {i * 300 + k}" for k in range(300))) for i in range(chains)
        )

    client = new_cluster(tables).start(1, 1).client()
    assert outcome(client, f"SELECT count(*) FROM range(9) WHERE {condition(3)}") == [(8,)]
    assert outcome(client, f"SELECT count(*) FROM range(9) WHERE {condition(28).replace('>', '=')}") == [(9,)]
    for slow in condition(28), f"other = 1 OR {condition(28).replace('>', '=')}":
        refusal = client.request("PUT", "/v1/queries/q", {"sql": f"SELECT 1 FROM range(9) WHERE {slow}"})
        assert "a condition of more than 8192 terms" in refusal.body.decode()
