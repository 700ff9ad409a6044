"""One seed's history: each kind of change once, in a random order, and each between two rounds of the same tiles.

The seed decides every change and query. Which of them hit depends on timing, so each change first waits for hits.
"""

import contextlib
import functools
import itertools
import random
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

from .. import paths
from ..answers.compare import WrongAnswer, same_value
from ..clients.client import Client, QueryFailed
from ..cluster import Cluster, Node
from ..cluster.security import Security
from ..system.process import wait_until
from ..tables.iceberg import folder_catalog
from .tables import Events, Folder, Storage, Streamed, Written
from .tiles import LANES, Tile

VIEW = "local.default.recent"
RULES = """
group = [{{ name = "{group}", users = ["ann", "bob"] }}, {{ name = "version{version}", users = ["root"] }}]
rule = [{rule} {{ allow = ["read"] }}]
"""
# Seeds take these in turn: scans in one task, in several, with partitioned joins, and of manifests that workers read.
LAYOUTS: tuple[dict[str, object], ...] = (
    {},
    {"single_task_bytes": "64KiB"},
    {"single_task_bytes": 0, "broadcast_bytes": 0},
    {"single_task_bytes": "64KiB", "listed_files": 4},
)
# It has partial hits in every layout, and its answer changes with the table's rows, the zone, the user and the groups.
WITNESS = """SELECT count(*), sum(cents), sum(fee), sum(hour(from_unixtime(seconds))), current_user, current_groups()
    FROM {table} GROUP BY tax % 2 ORDER BY tax % 2 LIMIT {limit}"""
# The answers of these change with the lanes, which reach them by a join, a subquery and a runtime filter.
WITNESSES_OF_LANES = (
    "SELECT region, sum(cents) FROM {table} JOIN {lanes} ON lane = lane_id GROUP BY 1 ORDER BY 1",
    "SELECT sum(cents) FROM {table} WHERE cents > (SELECT sum(lane_id) FROM {lanes} WHERE region < 2)",
    """SELECT total FROM {lanes} JOIN (SELECT lane, fee, sum(cents) total FROM {table} GROUP BY 1, 2) g
    ON lane = lane_id WHERE region = 1 ORDER BY 1""",
)

# A change may return another, which is made next.
Change = Callable[[], "Change | None"]


class Scenario:
    def __init__(self, seed: int, cluster: Cluster, security: Security, storage_of: Callable[..., Storage]):
        self.rng, self.cluster, self.tokens = random.Random(seed), cluster, security.tokens
        self.clients = {user: cluster.client(token=token) for user, token in self.tokens.items()}
        self.user, self.offset_hours = "ann", 0
        self.limits: dict[str, str] = {}
        self.group, self.numbers = "first", itertools.count(1000)
        # The error that each query must now get, and whether any may hit.
        self.refusal: str | None = None
        self.may_hit = True
        # For a table with a row filter and a mask, the subquery that stands for it in the model.
        self.filtered: dict[str, str] = {}
        # How many checked answers were `whole` results, had `partial` hits, were `fresh`, or were `refused`.
        self.counts: Counter[str] = Counter()
        self.model = duckdb.connect(config={"threads": 2})
        self.model.execute("ATTACH ':memory:' AS local; CREATE SCHEMA local.default")
        self.storage = storage = storage_of(self.rng, self.model, lambda sql: self.clients["root"].query(sql).rows)
        self.written, self.foreign = [Written(storage, 2), Written(storage, 3)], [Streamed(storage), Folder(storage)]
        self.tables = [*self.written, *self.foreign]
        self.model.execute("CREATE TABLE depots AS SELECT n AS depot_id, n % 4 AS kind FROM range(30000) t(n)")
        storage.save("FROM depots", "depots/0.parquet")
        self.replace_lanes()
        self.replace_view()

    def steps(self) -> list[tuple[str, Change]]:
        """Each change, with the table or view whose tiles are asked around it."""
        steps = [(table.name, getattr(table, name)) for table in self.foreign for name in table.changes]
        steps += [(table.name, table.delete) for table in self.written]
        for name in Written.changes:
            table: Events = self.rng.choice(self.written)
            steps.append((table.name, getattr(table, name)))
        others = [self.change_zone, self.change_group, self.limit_results]
        for change in [*others, self.replace_worker, self.replace_coordinator]:
            steps.append((self.rng.choice(self.tables).name, change))
        for rights in ("allow = []", 'allow = ["read"], hidden_columns = ["cents"]'):
            table = self.rng.choice(self.tables)
            steps.append((table.name, functools.partial(self.deny, table, rights)))
        for of_table in (self.change_lanes, self.filter_rows, self.append_during_queries):
            # pyiceberg does not write a folder's metadata file atomically.
            table = self.rng.choice(self.written if of_table == self.append_during_queries else self.tables)
            steps.append((table.name, functools.partial(of_table, table)))
        steps += [(VIEW, change) for change in (self.replace_view, self.change_user, self.make_barrier, self.pass_time)]
        return self.rng.sample(steps, len(steps))

    def run(self, tiles_per_step: int) -> None:
        change: Change | None
        for table, change in self.steps():
            tiles = [Tile.draw(self.rng) for _ in range(tiles_per_step)]
            self.wait_for_hits(table)
            self.refresh(table, tiles)
            while change is not None:
                print("change:", table, change)
                change = change()
                self.check(self.witness(table))
                self.refresh(table, tiles)

    def wait_for_hits(self, table: str) -> None:
        """A new LIMIT keeps a whole result from serving the query."""
        wait_until(lambda: "partial" in self.check(self.witness(table, next(self.numbers))), "a partial hit")
        wait_until(lambda: "whole" in self.check(self.witness(table)), "a whole result")

    def witness(self, table: str, limit: int = 100) -> str:
        return WITNESS.format(table=table, limit=limit)

    def refresh(self, table: str, tiles: list[Tile]) -> None:
        for tile in [] if self.refusal else tiles:
            self.check(tile.sql(table))
            self.check(tile.vary(self.rng).sql(table))

    def check(self, sql: str, meanwhile: Callable[[], None] = lambda: None) -> list[str]:
        """Asks once without reuse and twice with it, all at once so that runs are shared. Returns the two sources."""
        with ThreadPoolExecutor() as pool:
            answers = [(reuse, pool.submit(self.ask, sql, reuse)) for reuse in (False, True, True)]
            meanwhile()
            expected = self.refusal or self.expected(sql)
        for reuse, answer in answers:
            rows, source = answer.result()
            if not same_value(rows, expected):
                raise WrongAnswer(f"{sql}\ngave, with reuse={reuse} ({source}):\n{rows}\ninstead of:\n{expected}")
            assert (reuse and self.may_hit) or source in ("fresh", "refused"), f"it may not be reused: {sql}"
        sources = [answer.result()[1] for reuse, answer in answers if reuse]
        self.counts.update(sources)
        return sources

    def ask(self, sql: str, reuse: bool = True) -> tuple[list[tuple] | str, str]:
        """The rows or the error's code, and where they came from."""
        client = self.clients[self.user]
        try:
            result = client.query(sql, reuse=reuse, time_zone=f"{self.offset_hours:+03}:00", limits=self.limits)
        except QueryFailed as failure:
            print(failure)
            return failure.code, "refused"
        stats = client.wait_ended(result.id)["stats"]
        return result.rows, "whole" if stats["reused_result"] else "partial" if stats["reused_bytes"] else "fresh"

    def expected(self, sql: str) -> list[tuple]:
        for call, value in {
            VIEW: f"({self.view})",
            **self.filtered,
            "from_unixtime(seconds)": f"make_timestamp((seconds + {self.offset_hours * 3600}) * 1000000)",
            "current_user": f"'{self.user}'",
            "current_groups()": f"['{self.group}']",
        }.items():
            sql = sql.replace(call, value)
        return self.model.sql(sql).fetchall()

    def replace_lanes(self) -> None:
        lanes = self.rng.choices([*range(12), "NULL"], k=9)
        rows = ", ".join(f"({lane}, {self.rng.randrange(3)})" for lane in lanes)
        select = f"SELECT CAST(l AS bigint) lane_id, CAST(r AS bigint) region FROM (VALUES {rows}) v(l, r)"
        for execute in (self.storage.write, self.model.execute):
            execute(f"CREATE OR REPLACE TABLE {LANES} AS {select}")

    def change_lanes(self, table: Events) -> None:
        for _ in range(3):
            self.replace_lanes()
            for sql in WITNESSES_OF_LANES:
                self.check(sql.format(table=table.name, lanes=LANES))

    def append_during_queries(self, table: Events) -> None:
        """A run that read past its snapshot would give a wrong answer, or leave a wrong entry for the next ones."""
        before, answers = self.expected(self.witness(table.name)), []
        with ThreadPoolExecutor() as pool:
            append = pool.submit(table.append)
            while not append.done():
                answers.append(self.ask(self.witness(table.name, next(self.numbers)))[0])
        append.result()
        after = self.expected(self.witness(table.name))
        old = answers.count(before)
        assert answers == [before] * old + [after] * (len(answers) - old)

    def replace_view(self) -> None:
        """The view filters rows by user, as a row policy does."""
        self.viewed = self.rng.choice(self.tables)
        columns = "id, day, seconds, shipped, lane, CAST(cents AS bigint) AS cents, fee, tax, weight, status"
        condition = f"id >= {self.rng.randrange(20_000)} AND (lane < 5 OR current_user = 'ann')"
        self.view = f"SELECT {columns}, now() AS moment FROM {self.viewed.name} WHERE {condition}"
        self.storage.write(f"CREATE OR REPLACE VIEW {VIEW} AS {self.view}")

    def make_barrier(self) -> Change:
        """The user may read the view but not its table. A hit would tell that the hidden rows have not changed."""
        allow = self.deny(self.viewed, "allow = []")
        self.refusal, self.may_hit = None, False
        return allow

    def filter_rows(self, table: Events) -> Change:
        allow = self.deny(table, 'allow = ["read"], filter = "lane <> 3", masks = { cents = "cents % 10" }')
        self.filtered = {table.name: f"(SELECT * REPLACE (cents % 10 AS cents) FROM {table.name} WHERE lane <> 3)"}
        self.refusal, self.may_hit = None, False
        return allow

    def pass_time(self) -> None:
        for _ in range(3):
            start = time.time()
            sql = f"SELECT min(to_unixtime(moment)), sum(cents) FROM {VIEW}"
            [(moment, _)] = self.clients[self.user].query(sql).rows
            assert moment > start - 0.002, "the view has the time of an earlier query"

    def change_user(self) -> None:
        """Unless work is shared, the new user cannot tell what the last one has asked."""
        self.wait_for_hits(self.viewed.name)
        self.user = "bob"
        _, source = self.ask(self.witness(self.viewed.name))
        assert source == "fresh" or self.cluster.settings["coordinator"]["reuse"] == "shared", "another user's work"

    def change_zone(self) -> None:
        self.offset_hours = self.rng.choice([hours for hours in range(-11, 12) if hours != self.offset_hours])

    def change_group(self) -> None:
        self.group = "second" if self.group == "first" else "first"
        self._load_rules()

    def limit_results(self) -> Change:
        self.limits, self.refusal = {"query_max_result_size": "1B"}, "EXCEEDED_RESULT_LIMIT"
        return self.allow

    def deny(self, table: Events, rights: str) -> Change:
        self._load_rules(f'{{ users = ["{self.user}"], table = "{table.name.split(".")[-1]}", {rights} }},')
        self.refusal = "PERMISSION_DENIED"
        return self.allow

    def allow(self) -> None:
        if not self.limits:
            self._load_rules()
        self.limits, self.filtered, self.refusal, self.may_hit = {}, {}, None, True

    def replace_worker(self) -> None:
        self._replace(self.rng.choice(self.cluster.workers), self.cluster.add_worker)

    def replace_coordinator(self) -> None:
        self._replace(self.rng.choice(self.cluster.coordinators), self.cluster.add_coordinator)

    def _replace(self, node: Node, add: Callable[[], Node]) -> None:
        """The node is killed, or gets a notice, while queries run."""
        add()
        self.cluster.wait_ready(token=self.tokens["root"])
        fault = self.rng.choice([node.kill, lambda: node.notice(60, token=self.tokens["root"])])
        self.check(Tile.draw(self.rng).sql(self.rng.choice(self.tables).name), meanwhile=fault)
        wait_until(lambda: not node.alive, "the node to leave")

    def _load_rules(self, denial: str = "") -> None:
        version = next(self.numbers)
        _write_rules(self.cluster.folder, self.group, version, denial)

        def has_loaded(url: str) -> bool:
            groups = Client([url], token=self.tokens["root"]).query("SELECT current_groups()", reuse=False)
            return groups.rows == [([f"version{version}"],)]

        wait_until(lambda: all(map(has_loaded, self.cluster.urls())), "new rules")


def _write_rules(folder: Path, group: str, version: int, rule: str) -> None:
    (folder / "new.toml").write_text(RULES.format(group=group, version=version, rule=rule))
    (folder / "new.toml").replace(folder / "access.toml")


@contextlib.contextmanager
def scenario(folder: Path, seed: int, left_out: str | None = None) -> Iterator[Scenario]:
    """With `left_out`, the nodes are of the sabotage build, and leave that part out of their keys."""
    security, (catalog, tables) = Security(folder / "security"), folder_catalog(folder)
    _write_rules(folder, "first", 0, "")
    users = {"users": security.settings["users"]}
    settings = users | {"access": folder / "access.toml", "catalog": f"local=warehouse:{folder}/warehouse"}
    settings |= LAYOUTS[seed % len(LAYOUTS)] | {"reuse": "account" if seed % 3 == 0 else "shared"}
    env = security.env | {"HOLDFAST_SABOTAGE_KEY": left_out or ""}
    binary = paths.SABOTAGE_BINARY if left_out else paths.BINARY
    with Cluster(folder, tables, env=env, coordinator=settings, worker=users, binary=binary) as cluster:
        cluster.start(2, 2, token=security.tokens["root"])
        yield Scenario(seed, cluster, security, functools.partial(Storage, catalog=catalog, folder=tables))
