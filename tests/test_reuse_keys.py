"""Kept plans and results are exact. Each part of their keys has a story, which fails if that part is left out."""

import contextlib
import datetime as dt
import itertools
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Client, Cluster, QueryFailed, paths, wait_until
from harness.cluster.security import Security

pytestmark = pytest.mark.xdist_group("reuse-keys")

# The wall clock is a day ahead for as long as the file TOMORROW exists.
SHIFT = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (!failed && clock == CLOCK_REALTIME && !access(getenv("TOMORROW"), F_OK)) time->tv_sec += 86400;
    return failed;
}
"""
RULES = """
group = [{{ name = "{group}", users = ["ann", "bob"] }}, {{ name = "{version}", users = ["root"] }}]
rule = [
    {{ users = ["bob"], table = "secret", allow = [] }},
    {{ users = ["ann", "bob"], table = "people", allow = ["read"], hidden_columns = {hidden} }},
    {{ allow = ["read"] }},
]
"""


class Place:
    """A cluster with users. Each story gets a coordinator and a schema of its own, with the table `t` in it."""

    def __init__(self, cluster: Cluster, security: Security):
        self.cluster, self.security, self.numbers = cluster, security, itertools.count()
        self.tomorrow, self.shift = cluster.folder / "tomorrow", cluster.folder / "shift.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", self.shift, "-"], input=SHIFT, text=True, check=True)

    @contextlib.contextmanager
    def story(self, left_out: str = "", **settings) -> Iterator["Place"]:
        env = {"HOLDFAST_SABOTAGE_KEY": left_out, "LD_PRELOAD": str(self.shift), "TOMORROW": str(self.tomorrow)}
        self.cluster.env["coordinator"] = self.security.env | env
        write_rules(self.cluster.folder)
        self.coordinator, self.schema = self.cluster.add_coordinator(**settings), f"s{next(self.numbers)}"
        self.write(f"CREATE SCHEMA {self.schema}", "CREATE TABLE t AS SELECT value AS n FROM range(4)")
        try:
            yield self
        finally:
            self.coordinator.kill()
            self.tomorrow.unlink(missing_ok=True)

    def client(self, user: str = "ann") -> Client:
        return Client([self.coordinator.url], token=self.security.tokens[user])

    def query(self, sql: str, user: str = "ann", **options):
        return self.client(user).query(sql, **{"catalog": "local", "schema": self.schema} | options)

    def write(self, *statements: str) -> None:
        for sql in statements:
            self.query(sql, "root")

    def is_reused(self, sql: str, user: str = "ann", **options) -> bool:
        return self.client("root").status(self.query(sql, user, **options).id)["stats"]["reused_result"]

    def twice(self, sql: str, user: str = "ann", **options) -> list[tuple]:
        """The rows of a query, whose repeat must reuse its result."""
        first, second = (self.query(sql, user, **options) for _ in range(2))
        if not self.client(user).status(second.id)["stats"]["reused_result"] or first.table != second.table:
            raise RuntimeError(f"not reused: {sql}")
        return second.rows

    def change_rules(self, **rules) -> None:
        write_rules(self.cluster.folder, version="new", **rules)
        wait_until(lambda: self.query("SELECT current_groups()", "root", reuse=False).rows == [(["new"],)], "new rules")


def write_rules(folder: Path, version: str = "old", group: str = "first", hidden: tuple = ("c",)) -> None:
    (folder / "new.toml").write_text(RULES.format(version=version, group=group, hidden=list(hidden)))
    (folder / "new.toml").replace(folder / "access.toml")


@contextlib.contextmanager
def open_place(folder: Path, binary: Path) -> Iterator[Place]:
    security = Security(folder / "security")
    write_rules(folder)
    users = {"users": security.settings["users"]}
    settings = users | {"access": folder / "access.toml", "catalog": f"local=warehouse:{folder}/warehouse"}
    with Cluster(folder, None, env=security.env, coordinator=settings, worker=users, binary=binary) as cluster:
        yield Place(cluster.start(1, 1, token=security.tokens["root"]), security)


@pytest.fixture(scope="module")
def sound(tmp_path_factory) -> Iterator[Place]:
    with open_place(tmp_path_factory.mktemp("sound"), paths.BINARY) as place:
        yield place


@pytest.fixture(scope="module")
def sabotaged(tmp_path_factory) -> Iterator[Place]:
    with open_place(tmp_path_factory.mktemp("sabotaged"), paths.SABOTAGE_BINARY) as place:
        yield place


@pytest.fixture
def place(sound) -> Iterator[Place]:
    with sound.story() as place:
        yield place


def zone_at(hour: int) -> str:
    """A zone in which it is now that hour. Around noon, the date does not change by itself during a test."""
    return f"{hour - dt.datetime.now(dt.UTC).hour:+03}:00"


def other_query(place: Place) -> None:
    assert place.twice("SELECT sum(n * 2) FROM t") == [(12,)]
    assert place.twice("SELECT sum(n * 3) FROM t") == [(18,)]


def other_schema(place: Place) -> None:
    assert place.twice("SELECT current_schema") == [(place.schema,)]
    assert place.twice("SELECT current_schema", schema="default") == [("default",)]


def other_zone(place: Place) -> None:
    sql = "SELECT max(hour(from_unixtime(n))) FROM t"
    [(hour,)] = place.twice(sql, time_zone=zone_at(12))
    assert place.twice(sql, time_zone=zone_at(13)) == [((hour + 1) % 24,)]


def other_language(place: Place) -> None:
    def is_refused(language: str) -> bool:
        sql, headers = b"SELECT format_datetime(TIMESTAMP '2024-05-01 00:00', 'MMMM')", {"X-Trino-Language": language}
        reply = place.client().request("POST", "/v1/statement", sql, headers=headers).json()
        while "nextUri" in reply:
            reply = place.client().request("GET", reply["nextUri"].removeprefix(place.coordinator.url)).json()
        return "error" in reply

    assert [is_refused("en-US"), is_refused("de-DE")] == [False, True]


def next_day(place: Place) -> None:
    zone = zone_at(12)
    place.write("CREATE VIEW today AS SELECT current_date AS day")
    [(today,)] = place.twice("TABLE today", time_zone=zone)
    place.tomorrow.touch()
    assert place.twice("TABLE today", time_zone=zone) == [(today + dt.timedelta(days=1),)]


def other_user(place: Place) -> None:
    assert [place.twice("SELECT current_user", user) for user in ("ann", "bob")] == [[("ann",)], [("bob",)]]


def other_groups(place: Place) -> None:
    assert place.twice("SELECT current_groups()") == [(["first"],)]
    place.change_rules(group="later")
    assert place.twice("SELECT current_groups()") == [(["later"],)]


def hidden_column(place: Place) -> None:
    place.write("CREATE TABLE people AS SELECT 1 a, 2 b, 3 c")
    assert place.twice("TABLE people") == [(1, 2)]
    place.change_rules(hidden=("b", "c"))
    assert place.twice("TABLE people") == [(1,)]


def replaced_view(place: Place) -> None:
    for bound in (2, 3):
        place.write(f"CREATE OR REPLACE VIEW v AS SELECT n FROM t WHERE n < {bound}")
        assert place.twice("SELECT count(*) FROM v") == [(bound,)]


def changed_table(place: Place) -> None:
    for changes, total in [
        (["CREATE TABLE u AS SELECT value AS m FROM range(3)"], 3),
        (["INSERT INTO u VALUES 3"], 6),
        (["DELETE FROM u WHERE m = 1"], 5),
        (["UPDATE t SET n = 2 WHERE n = 0"], 7),
        (["DROP TABLE u", "CREATE TABLE u AS SELECT value + 3 AS m FROM range(3)"], 3),
    ]:
        place.write(*changes)
        assert place.twice("SELECT sum(n) FROM t WHERE n IN (SELECT m FROM u)") == [(total,)]


def table_that_is_not_read_whole(place: Place) -> None:
    def reused_bytes(user: str, limit: int) -> int:
        query = place.query(f"SELECT a, sum(b) FROM people GROUP BY 1 ORDER BY 2 LIMIT {limit}", user)
        return place.client(user).status(query.id)["stats"]["reused_bytes"]

    place.write("CREATE TABLE people AS SELECT value % 3 a, value b, 3 c FROM range(50000)")
    limits = itertools.count(10)
    wait_until(lambda: reused_bytes("ann", next(limits)), "partial aggregates to be kept")
    assert reused_bytes("bob", 10) == 0


def smaller_pages(place: Place) -> None:
    place.twice("TABLE t")
    assert place.query("TABLE t", page_rows=1).pages == 4


STORIES = {
    "text": other_query,
    "schema": other_schema,
    "time-zone": other_zone,
    "language": other_language,
    "date": next_day,
    "user": other_user,
    "groups": other_groups,
    "rights": hidden_column,
    "view": replaced_view,
    "snapshot": changed_table,
    "operators": other_query,
    "files": changed_table,
    "plan": other_query,
    "scope": table_that_is_not_read_whole,
    "page-rows": smaller_pages,
}


@pytest.mark.parametrize("story", list(dict.fromkeys(STORIES.values())))
def test_nothing_stale_is_reused(sound, story):
    with sound.story(reuse="shared") as place:
        story(place)


@pytest.mark.parametrize("part", STORIES)
def test_each_part_of_the_keys_is_needed(sabotaged, part):
    with sabotaged.story(part, reuse="shared") as place, pytest.raises(AssertionError):
        STORIES[part](place)


def test_by_default_only_an_account_reuses_its_work(place):
    assert [place.is_reused("TABLE t", user) for user in ("ann", "bob", "root", "bob")] == [False, False, False, True]
    assert b"holdfast_reused_plans_total 1\n" in place.client("root").request("GET", "/metrics").body
    assert place.is_reused("/* another text */ select * from T")


def test_shared_work_is_given_only_to_those_who_may_read_its_tables(sound):
    with sound.story(reuse="shared") as place:
        place.write("CREATE TABLE secret AS TABLE t", "CREATE VIEW some_of_it AS SELECT n FROM secret WHERE n = 1")
        assert [place.is_reused("TABLE t", user) for user in ("ann", "bob")] == [False, True]
        assert len(place.twice("TABLE secret")) == 4 and place.twice("TABLE some_of_it") == [(1,)]
        with pytest.raises(QueryFailed, match="PERMISSION_DENIED"):
            place.query("TABLE secret", "bob")
        assert not any(place.is_reused("TABLE some_of_it", "bob") for _ in range(2))


def test_reuse_can_be_turned_off(sound):
    with sound.story(reuse="off") as place:
        assert not any(place.is_reused("TABLE t", reuse=True) for _ in range(2))
    with sound.story() as place:
        assert [place.is_reused("TABLE t", reuse=reuse) for reuse in (False, True, False, True)] == [False] * 3 + [True]
        for session, expected in [("reuse=false", False), ("reuse=true", True)]:
            headers = {"X-Trino-Catalog": "local", "X-Trino-Schema": place.schema, "X-Trino-Session": session}
            reply = place.client().request("POST", "/v1/statement", b"TABLE t", headers=headers).json()
            assert place.client().wait_ended(reply["id"])["stats"]["reused_result"] == expected


def test_what_differs_each_time_is_never_reused(place):
    place.write("CREATE VIEW moment AS SELECT to_unixtime(current_timestamp(6)) AS seconds")
    for sql in (
        "SELECT random() FROM t",
        "VALUES random()",
        "SELECT CAST(uuid() AS varchar)",
        "SELECT sum(n * random()) FROM t",
        "SELECT transform(ARRAY[1], x -> x + random())",
        "SELECT shuffle(sequence(1, 50))",
        "SELECT array_agg(value) FROM range(200) TABLESAMPLE BERNOULLI (50)",
        "TABLE moment",
        "SELECT count(*) FROM system.runtime.queries",
    ):
        assert place.query(sql).rows != place.query(sql).rows, sql
    place.write(*["INSERT INTO t VALUES 9"] * 2)
    assert place.twice("SELECT sum(n) FROM t") == [(24,)]
    assert not any(place.is_reused("EXPLAIN ANALYZE TABLE t") for _ in range(2))


def test_a_result_outlasts_commits_to_files_that_it_does_not_read(place):
    sql = "SELECT n % 2, sum(n) FROM t WHERE n < 10 GROUP BY 1 ORDER BY 1"
    scanned = place.client().status(place.query(sql).id)["stats"]["scanned_bytes"]
    place.write("INSERT INTO t SELECT value + 10 FROM range(1000)")
    status = place.client().status(place.query(sql).id)
    assert (status["stats"]["reused_result"], status["stats"]["tasks"], status["bill"]["price"]) == (True, 0, 0)
    assert status["stats"]["reused_bytes"] == status["bill"]["reused_bytes"] == scanned > 0


def test_a_kept_result_is_no_way_around_a_limit(place):
    place.twice("TABLE t")
    for name, code in [("query_max_scan_physical_bytes", "SCAN"), ("query_max_result_size", "RESULT")]:
        with pytest.raises(QueryFailed, match=f"EXCEEDED_{code}_LIMIT"):
            place.query("TABLE t", limits={name: "1B"})
    assert not place.is_reused("TABLE t", limits={"result_max_unread_size": "1B"})


@pytest.mark.parametrize("name", ["query_max_memory", "query_max_memory_per_node"])
def test_a_kept_result_serves_no_lower_limit_on_memory_than_its_own(place, name):
    sql = "SELECT count(DISTINCT n) FROM t"
    place.twice(sql)
    assert not place.is_reused(sql, limits={name: "2GB"})
    assert not place.is_reused(sql, limits={name: "1GB"})
    assert place.is_reused(sql, limits={name: "1GB"}) and place.is_reused(sql)
