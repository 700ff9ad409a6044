"""A view that is read with another's rights tells nothing of what it leaves out. `bob` may read only the views."""

import hashlib
import struct
from collections.abc import Iterator

import pytest
import trino

from harness import Client, Cluster, QueryFailed, tpc, wait_until
from harness.clients.client import ARROW
from harness.cluster.security import Security
from harness.known_issues import outcome

pytestmark = pytest.mark.xdist_group("barrier")

RULES = """
rule = [
    { catalog = "local", schema = "sandbox", allow = ["read", "write"] },
    { catalog = "local", schema = "default", allow = ["read"] },
    { catalog = "local", table = "people*", allow = ["read"], hidden_columns = ["ssn"] },
    { catalog = "local", table = "forms*", allow = ["write"], hidden_columns = ["verdict"] },
    { users = ["ann"], allow = ["read"] },
]
"""
PAY = """
SELECT value id, region, region || '/' || CAST(value AS varchar) path, value * 1000 + 7 salary,
       IF(region = 'us', 'SECRET-', '') || CAST(value AS varchar) name, IF(value = 41, 'rare', 'common') illness
FROM (SELECT value, IF(value % 2 = 0, 'eu', 'us') region FROM range(100))
"""
VIEWS = {
    "plain": "SELECT * FROM pay WHERE region = 'eu'",
    "parsed": "SELECT * FROM pay WHERE split(path, '/')[1] = 'eu'",
    "joined": "SELECT pay.* FROM pay JOIN acl ON acl.region = pay.region WHERE who = current_user",
    "listed": "SELECT * FROM pay WHERE region IN (SELECT region FROM acl WHERE who = current_user)",
    "grouped": "SELECT id, name, illness FROM pay GROUP BY 1, 2, 3 HAVING max(region) = 'eu'",
    "windowed": "SELECT * FROM pay QUALIFY max(region) OVER (PARTITION BY id, name, illness) = 'eu'",
    "nested": "TABLE local.default.joined",
}


@pytest.fixture(scope="module")
def security(tmp_path_factory) -> Security:
    security = Security(tmp_path_factory.mktemp("barrier"))
    digest = hashlib.sha256(b"scraper").hexdigest()
    security.add_to_users_file(f"[[user]]\nname = 'scraper'\ntoken_sha256 = '{digest}'\nmonitor = true")
    return security


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tpch, security) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("cluster")
    (folder / "access.toml").write_text(RULES)
    options = {"access": folder / "access.toml", "catalog": f"local=warehouse:{folder}/warehouse"}
    with Cluster(folder, tpch, **security.cluster_options(**options, single_task_bytes=100_000)) as cluster:
        root = cluster.start(workers=1, **security.client_options()).client(**security.client_options())
        for sql in (
            "CREATE SCHEMA hr",
            "CREATE SCHEMA sandbox",
            f"CREATE TABLE pay AS {PAY}",
            "CREATE TABLE acl AS SELECT 'bob' who, 'eu' region",
            *(f"CREATE VIEW local.default.{name} AS {text}" for name, text in VIEWS.items()),
        ):
            root.query(sql, catalog="local", schema="hr")
        yield cluster


def client_of(name: str):
    return pytest.fixture(lambda cluster, security: cluster.client(**security.client_options(name)), name=name)


_ann, _bob, _root = map(client_of, ("ann", "bob", "root"))


def failure(client: Client, sql: str, **options) -> QueryFailed:
    with pytest.raises(QueryFailed) as raised:
        client.query(sql, **options)
    return raised.value


@pytest.mark.parametrize("view", VIEWS)
def test_nothing_of_the_readers_meets_a_hidden_row(bob, view):
    number = "CAST(IF(id = {id}, name || '!', '1') AS bigint)"
    for sql in (
        "SELECT count(*) FROM {view} WHERE hour(from_unixtime(0, IF(id = {id}, name, 'UTC'))) = 5",
        "SELECT count(*) FROM {view} WHERE IF(id = {id}, 9223372036854775807, 0) + id = 7",
        f"SELECT count(*) FROM {{view}} WHERE {number} = (SELECT max(value) FROM range(3))",
        f"SELECT count(*) FROM {{view}} JOIN range(7, 9) ON id = value - 7 + {{id}} AND {number} = value",
        f"SELECT count(*) FROM range(7, 9) WHERE EXISTS (SELECT 1 FROM {{view}} WHERE {number} = value)",
        f"WITH v AS (SELECT *, random() r FROM {{view}}) SELECT count(r) FROM v, (SELECT 1 FROM v WHERE {number} = 7)",
    ):
        assert bob.query(sql.format(view=view, id=41), catalog="local").rows == [(0,)], sql
        # On a row that the view shows, it does fail.
        assert not failure(bob, sql.format(view=view, id=40), catalog="local").retryable, sql
    huge = f"SELECT count(*) FROM {view} WHERE length(lpad('x', IF(illness = 'rare', 1000000000, 1), 'x')) = 5"
    assert bob.query(huge, catalog="local").rows == [(0,)]


def test_no_statistic_or_estimate_tells_of_what_is_hidden(bob, root):
    for sql in ("SHOW STATS FOR plain", "SHOW STATS FOR (SELECT salary FROM nested)", "EXPLAIN (TYPE IO) TABLE plain"):
        assert failure(bob, sql, catalog="local").code == "PERMISSION_DENIED"
        assert root.query(sql, catalog="local").rows
    assert bob.query("DESCRIBE OUTPUT (SELECT id FROM plain)", catalog="local").rows[0][3] == "plain"
    table = "local.hr.people_in_partitions"
    root.query(f"CREATE TABLE {table} WITH (partitioning = ARRAY['ssn']) AS SELECT 1 id, 77 ssn")
    assert [row[0] for row in bob.query(f"SHOW STATS FOR {table}").rows] == ["id", None]
    rejected = failure(bob, f"TABLE {table}", limits={"query_partition_filter_required": "true"})
    assert rejected.code == "QUERY_REJECTED" and "ssn" not in str(rejected)


def test_no_path_shows_through_a_view_or_beside_a_hidden_column(bob, root):
    root.query("""CREATE VIEW local.default.by_path AS SELECT * FROM local.hr.pay WHERE "$path" <> '' AND id < 3""")
    root.query("CREATE TABLE local.hr.people_by_ssn WITH (partitioning = ARRAY['ssn']) AS SELECT 1 id, 'SECRET' ssn")
    assert outcome(bob, "SELECT count(*) FROM local.default.by_path") == [(3,)]
    for sql in ('SELECT "$path" FROM {}', """SELECT id FROM {} t WHERE t."$path" LIKE '%.parquet'"""):
        for view in ("plain", "by_path"):
            assert outcome(bob, sql.format(f"local.default.{view}")) == "COLUMN_NOT_FOUND"
        assert outcome(bob, sql.format("local.hr.people_by_ssn")) == "PERMISSION_DENIED"
        assert len(root.query(sql.format("local.hr.people_by_ssn")).rows) == 1


def test_a_comparison_takes_no_expression_of_the_views_down_to_a_hidden_row(bob, root):
    overflows = "IF(id = 41, 9223372036854775807, 0) + id"
    rows = "(SELECT * FROM local.hr.pay WHERE region IN (SELECT region FROM local.hr.acl))"
    root.query(f"CREATE VIEW local.default.computed AS SELECT id, {overflows} n FROM {rows}")
    assert bob.query("SELECT id FROM local.default.computed WHERE n = 40").rows == [(40,)]


def test_a_comparison_takes_no_key_of_a_grouping_set_down_to_a_hidden_row(bob, root):
    key = "contains(IF(id = 41, 'n/a', '10.0.0.0/8'), IPADDRESS '10.0.0.1')"
    rows = f"(SELECT *, {key} k FROM local.hr.pay WHERE region IN (SELECT region FROM local.hr.acl))"
    groups = "GROUP BY ROLLUP (region), salary, k"
    root.query(f"CREATE VIEW local.default.rolled AS SELECT region, salary, k, count(*) n FROM {rows} {groups}")
    assert outcome(bob, "SELECT count(*) FROM local.default.rolled WHERE salary = 41007 AND k IS NOT NULL") == [(0,)]


def test_whether_a_view_fails_on_a_hidden_row_does_not_depend_on_its_reader(bob, root):
    rows = "(SELECT *, 100 / (id % 2 - 1) n FROM local.hr.pay) WHERE region IN (SELECT region FROM local.hr.acl)"
    root.query(f"CREATE VIEW local.default.fragile AS SELECT * FROM {rows} AND n < 0")
    # Only a hidden row has the first salary, and none the second.
    for salary in (41_007, 41_008):
        for rest in (f"WHERE salary = {salary}", f"JOIN range({salary}, {salary + 1}) ON salary = value"):
            assert failure(bob, f"SELECT count(*) FROM local.default.fragile {rest}").code == "DIVISION_BY_ZERO"


@pytest.fixture(scope="module")
def odd(cluster, security) -> None:
    """A table in which only the row with the salary 41,007 makes anything fail."""
    cluster.client(**security.client_options()).query("""CREATE TABLE local.hr.odd AS
        SELECT IF(odd, 'us', 'eu') region, value * 1000 + 7 salary, IF(odd, '', 'x') pad, IF(odd, 0, 1) n,
            IF(odd, 1000, 1) code, IF(odd, 9223372036854775807, 1) big, IF(odd, '$9', 'a') replacement,
            to_utf8(IF(odd, 'x', '0123456789abcdef')) bytes, IF(odd, DATE '9999-12-31', DATE '2020-01-01') day
        FROM (SELECT value, value = 41 odd FROM range(100))""")


REFUSING = [
    "CAST(code AS varchar(2)) <> ''",
    "CAST(bytes AS uuid) IS NOT NULL",
    "lpad('a', 3, pad) <> ''",
    "strpos('aa', 'a', n) > 0",
    "cardinality(split('a,b', ',', n)) > 0",
    "regexp_extract('a', '(a)', code) <> ''",
    "regexp_replace('a', 'a', replacement) <> ''",
    "contains(IF(n = 0, 'n/a', '10.0.0.0/8'), IPADDRESS '10.0.0.1')",
    "last_day_of_month(CASE WHEN n = 0 THEN DATE '5881580-07-11' ELSE day END) IS NOT NULL",
]
# No `try` catches these.
BEYOND_A_LIMIT = [
    "TRY_CAST(day AS timestamp(9)) IS NOT NULL",
    "try(CAST(CAST(day AS timestamp) AS timestamp(9))) IS NOT NULL",
    "try(IF(n = 0, TIMESTAMP '2262-04-11 00:00:00.000000001') + INTERVAL '30' DAY) IS NULL",
]


@pytest.mark.parametrize(
    "rest",
    [
        *(f"WHERE {it} AND region IN (SELECT region FROM local.hr.acl)" for it in REFUSING + BEYOND_A_LIMIT),
        ", range(2) GROUP BY salary HAVING sum(big) < 100",
        "QUALIFY ntile(n) OVER (PARTITION BY salary) = 1",
        "WHERE (SELECT value FROM range(1, 3) WHERE value <= code) = 1",
    ],
)
def test_whatever_a_view_calls_its_failure_tells_of_no_hidden_row(bob, root, odd, rest):
    root.query(f"CREATE OR REPLACE VIEW local.default.odd AS SELECT salary FROM local.hr.odd {rest}")

    def outcome(salary: int):
        try:
            return bob.query(f"SELECT count(*) FROM local.default.odd WHERE salary = {salary}").rows
        except QueryFailed as failed:
            return failed.code

    assert outcome(41_007) == outcome(41_008)


@pytest.mark.parametrize("condition", REFUSING)
def test_a_condition_does_not_fail_on_a_row_that_a_join_drops(root, odd, condition):
    sql = f"SELECT count(*) FROM local.hr.odd JOIN local.hr.acl ON lower(odd.region) = acl.region WHERE {condition}"
    assert root.query(sql).rows == [(99,)]


def test_no_plan_status_profile_or_limit_measures_what_is_beneath(cluster, security, ann, bob, root):
    sql = "SELECT count(*) FROM local.default.plain WHERE salary > {}"
    for explain in ("EXPLAIN", "EXPLAIN ANALYZE", "EXPLAIN CREATE TABLE local.sandbox.copy AS"):
        assert failure(bob, f"{explain} SELECT id FROM local.default.plain").code == "PERMISSION_DENIED"
    assert "files=1" in str(ann.query("EXPLAIN " + sql.format(0)).rows)

    def all_that_is_said(salary: int) -> list:
        id = bob.query(sql.format(salary)).id
        status, info = bob.status(id), bob.request("GET", f"/v1/query/{id}").json()["queryStats"]
        [listed] = [it for it in bob.request("GET", "/v1/queries").json()["queries"] if it["id"] == id]
        figures = f"SELECT tasks, cpu_ms, scanned_bytes, price FROM system.runtime.queries WHERE id = '{id}'"
        assert (root.status(id)["stats"]["scanned_bytes"] > 0) == (salary < 99_007)
        return [
            [status["stats"], status["bill"], bob.cancel(id)["stats"], listed["stats"], bob.query(figures).rows],
            bob.request("GET", f"/v1/queries/{id}/profile").json() | {"sql": None},
            {name: value for name, value in info.items() if name not in ("elapsedTimeMillis", "wallTimeMillis")},
        ]

    # The greatest salary of all is in a hidden row.
    assert all_that_is_said(99_006) == all_that_is_said(99_007)
    login, limit = trino.auth.JWTAuthentication(security.tokens["bob"]), {"query_max_scan_physical_bytes": "1B"}
    connection = security.trino_connection(cluster.urls()[0], auth=login, session_properties=limit)
    assert connection.cursor().execute(sql.format(99_006)).fetchall() == [[0]]


def test_only_admins_and_monitors_see_what_the_fleet_has_done(cluster, security, bob, root):
    scraper = cluster.client(token="scraper", ca_file=security.ca_file)
    routes = [(node.url, "/metrics") for node in cluster.nodes] + [(cluster.urls()[0], "/v1/cluster/trends")]
    for url, path in routes:
        assert [it.request("GET", path, url=url).status for it in (bob, scraper, root)] == [403, 200, 200]

    def attempts(client: Client) -> list[int]:
        [(in_sql,)] = client.query("SELECT sum(attempts) FROM system.runtime.nodes").rows
        return [in_sql, sum(node.get("attempts", 0) for node in client.nodes().values())]

    paused = root.submit("SELECT * FROM range(100000000000)", limits={"result_max_unread_size": "1MB"})["id"]
    try:
        wait_until(lambda: all(attempts(scraper)), "the worker to be busy")
        assert attempts(bob) == [0, 0]
    finally:
        root.cancel(paused)


def test_only_an_admin_sees_what_an_error_quotes(bob, root):
    root.query("CREATE VIEW local.default.broken AS SELECT id FROM local.hr.pay WHERE CAST(name AS integer) > 0")
    error = failure(bob, "TABLE local.default.broken", id="broken")
    said = [bob.request("GET", path).body for path in ("/v1/queries/broken", "/v1/query/broken", "/v1/queries")]
    assert error.code == "INVALID_VALUE" and "SECRET" not in f"{error} {said}"
    assert "SECRET" in root.status("broken")["error"]["message"]


def test_a_view_that_no_longer_fits_its_tables_names_nothing_that_is_denied(bob, root):
    for sql in (
        "CREATE TABLE layoffs_1 AS SELECT 1 a",
        "CREATE TABLE layoffs_2 AS SELECT 1 a",
        "CREATE TABLE sandbox.wishes AS SELECT 1 salaries",
        "CREATE VIEW chosen AS SELECT 'SECRET' word FROM sandbox.wishes",
        "CREATE VIEW local.default.of_a_table AS TABLE layoffs_1",
        "CREATE VIEW local.default.of_a_column AS SELECT salaries FROM sandbox.wishes, pay",
        "CREATE VIEW local.default.of_a_view AS SELECT count(*) n FROM chosen",
        "DROP TABLE layoffs_1",
    ):
        root.query(sql, catalog="local", schema="hr")
    for change, view, denied in (
        ("CREATE OR REPLACE TABLE local.sandbox.wishes AS SELECT 1 a", "of_a_column", "'salary'"),
        ("DROP TABLE local.sandbox.wishes", "of_a_view", "SECRET"),
        ("SELECT 1", "of_a_table", "layoffs_2"),
    ):
        bob.query(change)
        bobs, roots = (failure(client, f"TABLE local.default.{view}") for client in (bob, root))
        assert bobs.code == roots.code and denied in roots.message and denied not in bobs.message


def test_a_refusal_within_a_denied_view_names_nothing(bob, root):
    root.query("CREATE VIEW local.hr.middle SECURITY INVOKER AS SELECT region FROM local.hr.acl")
    root.query("CREATE VIEW local.default.top AS TABLE local.hr.middle")
    error = failure(bob, "TABLE local.default.top")
    assert error.code == "PERMISSION_DENIED" and "acl" not in error.message


def test_a_page_of_arrow_has_nothing_beneath_a_mask(bob, root):
    masks = "IF(region = 'eu', salary) a, nullif(salary, 41007) b, IF(region = 'eu', ARRAY[salary]) c"
    root.query(f"CREATE VIEW local.default.masked AS SELECT {masks} FROM local.hr.pay")
    id = bob.query("TABLE local.default.masked").id
    page = bob.request("GET", f"/v1/queries/{id}/pages/0", headers=ARROW).body
    assert struct.pack("<q", 40_007) in page and struct.pack("<q", 41_007) not in page


def test_a_page_of_arrow_has_no_bit_of_the_rows_beyond_a_limit(bob, root):
    root.query("CREATE TABLE local.hr.flags AS SELECT true flag FROM range(100)")
    root.query("CREATE VIEW local.default.first AS SELECT flag FROM local.hr.flags LIMIT 1")
    assert bob.query("TABLE local.default.first").table["flag"].chunk(0).buffers()[1][0] == 1


def test_no_plan_or_error_quotes_a_view_that_has_hidden_columns(bob, root):
    root.query("CREATE TABLE local.sandbox.ids AS SELECT 1 id")
    root.query("""CREATE VIEW local.hr.people_2 AS
        SELECT id, 'SECRET' ssn FROM local.sandbox.ids WHERE CAST(id AS varchar) <> 'SECRET'""")
    assert bob.query("TABLE local.hr.people_2").rows == [(1,)]
    assert failure(bob, "EXPLAIN TABLE local.hr.people_2").code == "PERMISSION_DENIED"
    for change in ("CREATE OR REPLACE TABLE local.sandbox.ids AS SELECT 1 other", "DROP TABLE local.sandbox.ids"):
        bob.query(change)
        assert "SECRET" not in failure(bob, "TABLE local.hr.people_2").message


def test_an_admin_may_explain_a_view_over_one_with_columns_that_its_owner_may_not_see(bob, root):
    root.query("CREATE VIEW local.hr.people_3 AS SELECT 1 id, 'SECRET' ssn")
    bob.query("CREATE VIEW local.sandbox.over_people AS SELECT id FROM local.hr.people_3")
    assert root.query("EXPLAIN TABLE local.sandbox.over_people").rows
    assert failure(bob, "EXPLAIN TABLE local.sandbox.over_people").code == "PERMISSION_DENIED"


def test_plain_comparisons_still_prune(bob, root):
    columns = """1 i, 'b' s, DATE '2020-01-02' d, TIMESTAMP '2020-01-02 00:00:00' t, 1.5 n, true b,
                 TIMESTAMP '2020-01-02 00:00:00 UTC' z"""
    root.query(f"CREATE TABLE local.hr.kinds AS SELECT 'eu' region, {columns}")
    root.query("CREATE VIEW local.default.kinds AS SELECT k.* FROM local.hr.kinds k JOIN local.hr.acl USING (region)")

    def scanned_bytes(condition: str) -> int:
        id = bob.query(f"SELECT * FROM local.default.kinds WHERE {condition}").id
        return root.status(id)["stats"]["scanned_bytes"]

    plain = ["i = 2", "i IN (2, 3, 4, 5, 6)", "i IS NULL", "s > 'c'", "n BETWEEN 2 AND 3", "NOT b", "i = BIGINT '2'"]
    plain += ["d > current_date", "t > DATE '2021-01-01'", "z > now() - INTERVAL '1' DAY"]
    everything = scanned_bytes("i = 1")
    assert [condition for condition in plain if scanned_bytes(condition) >= everything / 2] == []


def test_comparisons_prune_beneath_a_view_that_tries_what_may_fail(bob, root):
    root.query("""CREATE VIEW local.default.careful AS
        SELECT id, salary, salary / id share FROM local.hr.pay WHERE try(split(path, '/')[1]) = 'eu' AND id > 0""")
    id = bob.query("SELECT share FROM local.default.careful WHERE salary > 1000000").id
    assert root.status(id)["stats"]["scanned_bytes"] == 0


def test_answers_are_as_they_are_without_a_barrier(bob, root, tpch_oracle):
    for (table,) in root.query("SHOW TABLES").rows:
        root.query(f"CREATE VIEW local.default.{table} AS TABLE {table}")
    for query in tpc.queries("tpch").values():
        tpch_oracle.check(query, bob.query(query, catalog="local"))


def test_an_invokers_view_borrows_nothing_from_the_view_above_it(bob, root):
    root.query("CREATE TABLE local.hr.people AS SELECT 'al' name, VARCHAR 'SECRET' ssn")
    bob.query("CREATE VIEW local.sandbox.notes AS SELECT VARCHAR 'hello' note")
    root.query("CREATE VIEW local.default.report AS TABLE local.sandbox.notes")
    # For bob, `ssn` is the outer column, since `*` leaves the hidden one out.
    bob.query("""CREATE OR REPLACE VIEW local.sandbox.notes SECURITY INVOKER AS
        SELECT (SELECT max(ssn || name) FROM (SELECT * FROM local.hr.people)) note FROM (VALUES VARCHAR 'my ') t(ssn)
        UNION ALL SELECT table_name FROM local.information_schema.tables WHERE table_name = 'pay'""")
    assert bob.query("TABLE local.default.report").rows == [("my al",)]
    # Nor from an admin who reads a view of bob's.
    bob.query("CREATE VIEW local.sandbox.bait AS TABLE local.sandbox.notes")
    assert root.query("TABLE local.sandbox.bait").rows == [("my al",)]


def test_a_constraint_names_no_hidden_column(bob, root):
    root.query("CREATE TABLE local.hr.forms (id int, verdict varchar NOT NULL)")
    error = failure(bob, "INSERT INTO local.hr.forms (id) VALUES 1")
    assert error.code == "PERMISSION_DENIED" and "verdict" not in error.message


def test_the_plan_of_an_insert_names_no_hidden_column(bob, root):
    root.query("CREATE TABLE local.hr.forms_2 (id int, verdict varchar) WITH (partitioning = ARRAY['verdict'])")
    error = failure(bob, "EXPLAIN INSERT INTO local.hr.forms_2 (id) VALUES 1")
    assert error.code == "PERMISSION_DENIED" and "verdict" not in error.message
    assert bob.query("INSERT INTO local.hr.forms_2 (id) VALUES 1").rows == [(1,)]


def test_the_bounds_of_hidden_keys_do_not_decide_whether_the_reader_fails(
    cluster_with_users, security, write_table, tmp_path
):
    write_table("pay", "SELECT range id, if(range < 400000, 1, range % 2 * 2) kind FROM range(594321)", 4096)
    write_table("mine", "SELECT range id FROM range(580000, 620000)", 4096)
    (access := tmp_path / "access.toml").write_text("rule = [{ table = 'pay', allow = [] }, { allow = ['read'] }]")
    settings = {"access": access, "catalog": f"w=warehouse:{tmp_path}/warehouse", "single_task_bytes": 20_000}
    cluster = cluster_with_users(coordinator=settings)
    root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
    root.query("CREATE VIEW w.default.v AS SELECT id FROM pay WHERE kind <> 0 AND kind <> 2")
    sql = "SELECT sum(z) FROM (SELECT id, max(1 / (id - {})) z FROM mine GROUP BY id) JOIN w.default.v USING (id)"

    assert [outcome(bob, sql.format(n)) for n in (590_000, 610_000)] == ["DIVISION_BY_ZERO"] * 2
