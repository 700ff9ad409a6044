"""Work is reused beneath row filters, masks and views where a rule allows it, and no viewer sees another's rows."""

import itertools
from collections.abc import Callable

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import QueryFailed, wait_until
from harness.cluster import DISTRIBUTE
from harness.tables.iceberg import NAMESPACE, folder_catalog

OWN = "owner = current_user"
# Only `cat` has rows without parcels, and times that cannot be read. Its total of `large` overflows.
SALES = """SELECT ['ann', 'bob', 'cat'][1 + range % 3] AS owner, (range % 7)::int AS depot, range % 100 AS cents,
    IF(range % 3 = 2, 0, 1 + range % 5) parcels, IF(range % 3 = 2, 1::bigint << 62, 1) AS large,
    'card ' || range % 11 AS card, range id, IF(range % 3 = 2, TIME '24:00', TIME '01:00') AS due
    FROM range(120000)"""
DEPOTS = "SELECT range::int AS depot, range % 2 AS area FROM range(7)"


class Viewers:
    """Each answer is compared with DuckDB's, for the rows that its viewer may see."""

    def __init__(self, cluster, security):
        self.clients = {name: cluster.client(token=token) for name, token in security.tokens.items()}
        self.root, self.tables = self.clients["root"], f"depots AS ({DEPOTS})"

    def stats(self, user: str, sql: str, sales: str = "") -> dict:
        """As an admin sees them. The viewer sees none."""
        result = self.clients[user].query(sql)
        sales = sales or f"FROM ({SALES}) WHERE owner = '{user}'"
        assert result.rows == duckdb.sql(f"WITH {self.tables}, sales AS ({sales}) {sql}").fetchall(), (user, sql)
        own = self.clients[user].wait_ended(result.id)["stats"]
        assert not (own["reused_result"] or own["reused_bytes"] or own["scanned_bytes"])
        return self.root.wait_ended(result.id)["stats"]

    def until_partials_serve(self, user: str, sql: str) -> None:
        """Another limit makes another result, of the same partial ones."""
        limits = iter(range(1000, 10**6))
        wait_until(lambda: self.stats(user, f"{sql} LIMIT {next(limits)}")["reused_bytes"], "partial results")


@pytest.fixture
def start(cluster_with_users, security, write_table, tmp_path) -> Callable[..., Viewers]:
    def start(*rules: str, reuse: str = "shared", **more: object) -> Viewers:
        write_table("sales", SALES, row_group_rows=30_000)
        write_table("depots", DEPOTS)
        (access := tmp_path / "access.toml").write_text(f"rule = [{', '.join(rules)}, {{ allow = ['read'] }}]")
        settings = {"access": access, "catalog": f"w=warehouse:{tmp_path}/warehouse", "reuse": reuse}
        return Viewers(cluster_with_users(coordinator=settings | more), security)

    return start


def rule(keys: str, table: str = "sales") -> str:
    return f'{{ table = "{table}", allow = ["read"], {keys} }}'


FILTERED = rule(f'filter = "{OWN}", reuse = true')
TILE = "SELECT depot, count(*), sum(cents) FROM sales GROUP BY 1 ORDER BY 1"


def test_viewers_share_the_groups_among_which_their_filters_pick(start):
    viewers = start(FILTERED)
    for sql in (
        TILE,
        "SELECT owner, count(*), max(card) FROM sales GROUP BY 1 ORDER BY 1",
        "SELECT count(*), sum(large), avg(cents) FROM sales WHERE cents > 10",
        "SELECT area, min(cents), sum(cents) FROM sales JOIN depots USING (depot) GROUP BY 1 ORDER BY 1",
    ):
        viewers.stats("ann", sql)
        viewers.until_partials_serve("bob", sql)
        # Ann has never scanned for this, unless it was for all viewers.
        stats = viewers.stats("ann", f"{sql} LIMIT 999")
        assert stats["reused_bytes"] and not stats["reused_result"], sql
    # A condition on the filter's column picks among the same groups, and finds none of another's.
    for user in ("ann", "bob", "ann"):
        viewers.stats(user, "SELECT count(*), sum(cents) FROM sales WHERE owner = 'cat'")


@pytest.mark.parametrize("reuse", ["shared", "account"])
def test_a_window_slides_beneath_a_filter(start, reuse):
    viewers, starts = start(FILTERED, reuse=reuse), iter(range(100, 30_000))
    sql = "SELECT depot, count(*), sum(cents) FROM sales WHERE id >= {} GROUP BY 1 ORDER BY 1"
    for user in ("ann", "bob", "ann"):
        wait_until(lambda user=user: viewers.stats(user, sql.format(next(starts)))["reused_bytes"], "partial results")


def test_on_many_small_files_a_customers_first_query_uses_the_work_of_others(new_cluster, tables):
    rows = "SELECT range * 7 % 50 customer, range % 3 status, range cents, range // 500 part FROM range(32000)"
    (tables / "events").mkdir()
    with duckdb.connect() as db:
        db.execute(f"CREATE TABLE events AS {rows}")
        for part in range(64):
            db.sql(f"FROM events WHERE part = {part}").write_parquet(str(tables / "events" / f"{part}.parquet"))
        client, customers = (
            new_cluster(tables, coordinator={"reuse": "account"}).start(workers=1).client(),
            itertools.cycle(range(50)),
        )

        def next_customer_scans_nothing() -> bool:
            own = f"customer = {next(customers)} AND status <> 1"
            sql = f"SELECT status, count(*), sum(cents), avg(cents) FROM events WHERE {own} GROUP BY 1 ORDER BY 1"
            result = client.query(sql)
            assert result.rows == db.sql(sql).fetchall()
            stats = client.wait_ended(result.id)["stats"]
            return stats["scanned_bytes"] == 0 and not stats["reused_result"]

        wait_until(next_customer_scans_nothing, "shared partial results")


def test_a_viewer_is_served_by_a_scan_that_only_another_has_asked_for(start):
    """A cluster that has just started shares nothing yet. Each try has a query that Bob has never asked."""
    viewers, ids = start(FILTERED), itertools.count()

    def bob_scans_nothing() -> bool:
        sql = f"SELECT owner, depot, sum(cents) FROM sales WHERE id <> {next(ids)} GROUP BY 1, 2 ORDER BY 1, 2"
        viewers.until_partials_serve("ann", sql)
        return viewers.stats("bob", sql)["scanned_bytes"] == 0

    wait_until(bob_scans_nothing, "Ann's work to serve Bob")


@pytest.mark.parametrize("reuse", ["shared", "account"])
def test_no_expression_fails_on_another_viewers_row(start, reuse):
    viewers = start(FILTERED, reuse=reuse)
    for sql in (
        "SELECT depot, sum(cents % parcels) FROM sales GROUP BY 1 ORDER BY 1",
        "SELECT cents % parcels, count(*) FROM sales GROUP BY 1 ORDER BY 1",
        "SELECT owner, count(*) FROM sales WHERE cents % parcels = 0 GROUP BY 1",
        "SELECT owner, count(due) FROM sales GROUP BY 1",
        "SELECT owner, sum(large) FROM sales GROUP BY 1",
        "SELECT owner, count(DISTINCT card) FROM sales GROUP BY 1",
    ):
        viewers.stats("ann", sql)
        for user in ("bob", "ann"):
            viewers.until_partials_serve(user, sql)


@pytest.mark.parametrize(
    ("usual", "odd", "value"),
    [(pa.float64(), pa.int64(), 2**53 + 1), (pa.decimal128(9), pa.decimal256(50), 10**45)],
    ids=["integer among doubles", "decimal of 46 digits"],
)
def test_no_scan_fails_on_another_viewers_value(start, tables, usual, odd, value):
    (tables / "mixed").mkdir()
    for part in range(40):
        amounts = pa.array([1, 1, value] * 400, odd) if part == 39 else pa.array([1] * 1200, usual)
        rows = pa.table({"owner": ["ann", "bob", "cat"] * 400, "amount": amounts})
        pq.write_table(rows, tables / "mixed" / f"{part}.parquet")
    clients = start(rule(f'filter = "{OWN}", reuse = true', "mixed")).clients
    for user in ("ann", "bob"):
        assert clients[user].query("SELECT count(*), max(amount) FROM mixed").rows == [(16_000, 1)]
        # The files are many and small, so an admin's own filter might be moved too.
        assert clients["root"].query(f"SELECT min(amount) FROM mixed WHERE owner = '{user}'").rows == [(1,)]


def test_no_scan_fails_on_another_viewers_value_in_an_imported_file(start, tables, tmp_path):
    # The column is an `int` in the table.
    rows = pa.table({"owner": ["ann", "bob", "cat"] * 20_000, "n": pa.array([1, 1, 2**31] * 20_000, pa.uint32())})
    pq.write_table(rows, tmp_path / "imported.parquet", write_statistics=["owner"])
    catalog, folder = folder_catalog(tmp_path / "lake")
    catalog.create_table(f"{NAMESPACE}.imported", rows.schema).add_files([f"file://{tmp_path}/imported.parquet"])
    (tables / "imported").symlink_to(folder / "imported")
    clients = start(rule(f'filter = "{OWN}", reuse = true', "imported")).clients
    for user in ("ann", "bob"):
        assert clients[user].query("SELECT owner, max(n) FROM imported GROUP BY 1").rows == [(user, 1)]


def test_a_join_does_not_multiply_another_viewers_rows(start, write_table):
    write_table("tags", "SELECT IF(range < 500, 'cat', ['ann', 'bob'][range - 499]) AS tagged FROM range(502)")
    viewers = start(FILTERED)
    viewers.tables = "tags AS (SELECT unnest(['ann', 'bob']) AS tagged)"
    sql = "SELECT owner, count(*), max(cents) FROM sales JOIN tags ON owner = tagged GROUP BY 1"
    viewers.until_partials_serve("ann", sql)
    assert viewers.stats("bob", sql)["reused_bytes"] == 0


@pytest.mark.parametrize("settings", [{}, DISTRIBUTE], ids=["one task", "stages"])
def test_one_repeated_key_does_not_multiply_another_viewers_rows(start, write_table, settings):
    """The mean is two rows for a key, but each of Cat's 40,000 rows would have 500 partners."""
    tagged = "IF(range < 500, 'cat', coalesce(['ann', 'bob'][range - 499], 'other ' || range))"
    write_table("tags", f"SELECT {tagged} AS tagged FROM range(1000)")
    viewers = start(FILTERED, **settings)
    viewers.tables = "tags AS (SELECT unnest(['ann', 'bob']) AS tagged)"
    sql = "SELECT owner, count(*), max(cents) FROM sales JOIN tags ON owner = tagged GROUP BY 1"
    viewers.until_partials_serve("ann", sql)
    assert viewers.stats("bob", sql)["reused_bytes"] == 0


def test_a_lookup_in_iceberg_is_shared_although_its_count_of_keys_is_rough(start):
    viewers = start(FILTERED)
    viewers.root.query("CREATE TABLE w.default.fees AS SELECT DISTINCT id AS fee FROM sales WHERE id < 200 ORDER BY 1")
    sql = "SELECT owner, max(fee) FROM sales JOIN w.default.fees ON cents = fee WHERE id <> {} GROUP BY 1 LIMIT {}"

    def is_reused(user: str, id: int) -> bool:
        result = viewers.clients[user].query(sql.format(id, next(limits)))
        assert result.rows == [(user, 99)]
        return viewers.root.wait_ended(result.id)["stats"]["reused_bytes"] > 0

    def serves_bob(id: int) -> bool:
        wait_until(lambda: is_reused("ann", id), "partial results")
        return is_reused("bob", id)

    limits, ids = itertools.count(1000), itertools.count()
    wait_until(lambda: serves_bob(next(ids)), "Ann's work to serve a query that Bob has never asked")


def test_others_rows_do_not_count_towards_a_limit(start, tmp_path, write_table):
    write_table("theirs", f"FROM ({SALES}) WHERE owner <> 'ann'", row_group_rows=30_000)
    (limits := tmp_path / "limits.toml").write_text('[[user]]\nname = "ann"\nquery_max_scan_physical_bytes = "1kB"')
    viewers = start(rule(f'filter = "{OWN}", reuse = true', "theirs"), limits=limits)
    viewers.tables = f"theirs AS (FROM ({SALES}) WHERE owner = 'bob')"
    sql = "SELECT owner, sum(id) FROM theirs GROUP BY 1"
    viewers.until_partials_serve("bob", sql)
    assert viewers.clients["ann"].query(sql).rows == []


def test_by_default_a_viewer_reuses_only_its_own_work(start):
    viewers, sql = start(FILTERED, reuse="account"), "SELECT owner, count(*) FROM sales GROUP BY 1"
    wait_until(lambda: viewers.stats("ann", sql)["reused_result"], "a reused result")
    assert b"holdfast_reused_plans_total 0\n" not in viewers.root.request("GET", "/metrics").body
    assert viewers.stats("bob", sql)["reused_bytes"] == 0


@pytest.mark.parametrize("keys", ["reuse = false", "reuse = true, sealed = true"])
def test_nothing_is_reused_unless_the_rule_allows_it(start, keys):
    viewers = start(rule(f'filter = "{OWN}", {keys}'))
    assert [viewers.stats(user, TILE)["reused_bytes"] for user in ("ann", "bob") * 3] == [0] * 6


def test_work_is_named_by_its_masks(start):
    mask = "IF(current_user = 'ann', card, 'hidden')"
    viewers = start(rule(f'masks = {{ card = "{mask}" }}, reuse = true'))
    sql, seen = "SELECT card, count(*) FROM sales GROUP BY 1 ORDER BY 1", {"ann": "card", "bob": "'hidden'"}
    for user in ("ann", "bob", "ann"):
        sales = f"SELECT {seen[user]} AS card FROM ({SALES})"
        wait_until(lambda user=user, sales=sales: viewers.stats(user, sql, sales)["reused_result"], "a reused result")


def test_a_changed_rule_holds_for_the_next_query(start, tmp_path):
    viewers = start(FILTERED)
    wait_until(lambda: viewers.stats("ann", TILE)["reused_result"], "a reused result")

    def change(new: str, is_in_force: Callable[[], bool]) -> None:
        (tmp_path / "new.toml").write_text(f"rule = [{new}]")
        (tmp_path / "new.toml").rename(tmp_path / "access.toml")
        wait_until(is_in_force, "the new rule")

    def owners(sql: str = "SELECT DISTINCT owner FROM sales") -> list | str:
        try:
            return viewers.clients["ann"].query(sql, reuse=False).rows
        except QueryFailed as error:
            return error.code

    change(rule("filter = \"owner = 'bob'\", reuse = true"), lambda: owners() == [("bob",)])
    viewers.stats("ann", TILE, f"FROM ({SALES}) WHERE owner = 'bob'")
    change("{ allow = [] }", lambda: owners() == "PERMISSION_DENIED")
    with pytest.raises(QueryFailed, match="may not read"):
        viewers.clients["ann"].query(TILE)


def test_a_view_needs_its_readers_rule(start):
    viewers = start("{ table = 'sales', allow = [] }", rule("reuse = true", "allowed"))
    for view in ("allowed", "other"):
        viewers.root.query(f"CREATE VIEW w.default.{view} AS SELECT owner, cents FROM sales WHERE {OWN}")
    viewers.root.query("CREATE VIEW w.default.around AS TABLE w.default.other")

    def reused_bytes(user: str, view: str) -> int:
        result = viewers.clients[user].query(f"SELECT owner, count(*) FROM w.default.{view} GROUP BY 1")
        assert result.rows == [(user, 40_000)]
        return viewers.root.wait_ended(result.id)["stats"]["reused_bytes"]

    for user in ("ann", "bob"):
        wait_until(lambda user=user: reused_bytes(user, "allowed"), "reuse beneath the view")
    assert not any(reused_bytes("ann", view) for view in ("other", "around") * 3)


@pytest.mark.parametrize("condition", ["contains(current_groups(), region)", "region IS NULL OR owner = current_user"])
def test_shared_groups_give_what_a_fresh_run_does_as_rows_change(start, tmp_path, condition):
    viewers = start(FILTERED)
    groups = "group = [{ name = 'eu', users = ['ann', 'bob'] }, { name = 'us', users = ['bob'] }]"
    own = rule(f'filter = "{condition}", masks = {{ card = "substr(card, 1, 6)" }}, reuse = true', "fed")
    (tmp_path / "new.toml").write_text(f"{groups}\nrule = [{own}, {{ allow = ['read'] }}]")
    (tmp_path / "new.toml").rename(tmp_path / "access.toml")
    ann, bob = viewers.clients["ann"], viewers.clients["bob"]
    wait_until(lambda: ann.query("SELECT current_groups()").rows == [(["eu"],)], "the new rules")
    rows = "SELECT id, owner, depot, cents, card, ARRAY['eu', 'us', 'asia', NULL][1 + id % 4] region FROM sales"
    for change in (
        f"CREATE TABLE w.default.fed AS {rows}",
        f"INSERT INTO w.default.fed {rows} WHERE id < 100",
        "DELETE FROM w.default.fed WHERE id % 10 = 1",
    ):
        viewers.root.query(change)
        for sql in (
            "SELECT region, owner, card, count(*), sum(cents) FROM w.default.fed GROUP BY 1, 2, 3 ORDER BY 1, 2, 3",
            "SELECT count(region), min(id), avg(cents) FILTER (WHERE depot = 1) FROM w.default.fed WHERE cents < 7",
            "SELECT count(*), sum(cents) FROM w.default.fed WHERE region = 'asia' AND owner = 'cat'",
        ):
            for client in (ann, bob, ann):
                assert client.query(sql).rows == client.query(sql, reuse=False).rows, (change, sql)
