"""The SQL of those who change rows, compact and expire beside them, and ask the same questions again and again.

No change is idempotent, and no two of one branch commute. So the balances show a change that was lost, made twice or
made on rows that were out of date. DuckDB runs the very same text, with `{accounts}` as its own copy of the table.
"""

from dataclasses import replace

from check.queries import Template
from check.statements import NO_ROWS_WRITTEN

# Each is a partition. There are 12 variants, so four branches are twice as busy as the others.
BRANCHES = 8
_BRANCH = f"{{a}} % {BRANCHES}"
_CONFLICT = ("COMMIT_CONFLICT",)

# With this many rows or files, workers keep partial results.
OPENING = f"SELECT id, id % {BRANCHES} AS branch, miles AS balance, vessel AS pin FROM legs WHERE id < 40000"
# The metadata log is kept whole, since it alone has the order of the snapshots that have expired.
LAYOUTS = tuple(
    f"WITH (partitioning = ARRAY['branch'], format_version = {version}, max_previous_versions = 10000)"
    for version in (2, 3)
)
# The cluster compacts and expires these by itself. The ids of the queries that do so begin with `JOB`.
KEPT_LAYOUTS = tuple(
    f"{layout.removesuffix(')')}, auto_upkeep = true, auto_expiry = true,"
    " extra_properties = MAP(ARRAY['history.expire.max-snapshot-age-ms'], ARRAY['10000']))"
    for layout in LAYOUTS
)
JOB = "holdfast_job_"
OPEN = Template(
    "open accounts",
    1,
    "written",
    f"CREATE TABLE {{accounts}} {{layout}} AS {OPENING}",
    verb="create",
    errors=("ALREADY_EXISTS",),
)


def _change(name: str, weight: float, sql: str) -> Template:
    return Template(name, weight, "written", sql, verb="change", errors=_CONFLICT)


def _upkeep(name: str, weight: float, procedure: str) -> Template:
    sql = f"ALTER TABLE {{accounts}} EXECUTE {procedure}"
    if name.startswith("optimize"):
        return Template(name, weight, "written", sql, verb="upkeep", errors=_CONFLICT)
    return Template(name, weight, "bag", sql, NO_ROWS_WRITTEN, verb="upkeep")


CHANGES = (
    _change(
        "update",
        3,
        "UPDATE {accounts} SET balance = (balance * 3 + {marker}) % 1000003"
        f" WHERE branch = {_BRANCH} AND (balance + id) % 5 = {{marker}} % 5",
    ),
    # A second run would delete others.
    _change(
        "delete",
        1,
        f"DELETE FROM {{accounts}} WHERE branch = {_BRANCH} AND id IN"
        f" (SELECT id FROM {{accounts}} WHERE branch = {_BRANCH} ORDER BY balance DESC, id LIMIT 30)",
    ),
    _change(
        "merge",
        3,
        "MERGE INTO {accounts} t USING (SELECT shipment AS id, CAST(sum(miles) AS BIGINT) AS miles FROM legs"
        f" WHERE shipment < 50000 AND shipment % {BRANCHES} = {_BRANCH} AND shipment % 7 = {{marker}} % 7 GROUP BY 1) s"
        f" ON t.branch = {_BRANCH} AND t.id = s.id"
        " WHEN MATCHED AND t.balance % 9 = 0 THEN DELETE"
        " WHEN MATCHED THEN UPDATE SET balance = (t.balance * 2 + s.miles) % 1000003"
        f" WHEN NOT MATCHED THEN INSERT {{columns}}VALUES (s.id, {_BRANCH}, s.miles, {{marker}})",
    ),
    Template(
        "deposit",
        2,
        "written",
        "INSERT INTO {accounts} {columns}SELECT id + (CAST({marker} AS BIGINT) + 1) * 100000,"
        f" {_BRANCH}, miles, vessel FROM legs WHERE id < 200",
        verb="insert",
    ),
)
UPKEEP = (
    _upkeep("optimize a branch", 3, f"optimize WHERE branch = {_BRANCH}"),
    _upkeep("optimize", 1, "optimize"),
    _upkeep("merge manifests", 1, "optimize_manifests"),
    _upkeep("expire", 3, "expire_snapshots(retention_threshold => '0s')"),
)
_SWITCH_OFF = "ALTER TABLE {accounts} SET PROPERTIES auto_upkeep = false"
END_UPKEEP = Template("end upkeep", 1, "bag", _SWITCH_OFF, NO_ROWS_WRITTEN, verb="upkeep")


def _alteration(name: str, sql: str) -> Template:
    return Template(name, 1, "bag", sql, NO_ROWS_WRITTEN, verb="alter")


# Only a harsh run has these. Added columns stay NULL, and the inserts beside them name the others in `{columns}`.
COLUMNS = "id, branch, balance, pin"
TRUNCATE = _alteration("truncate", "TRUNCATE TABLE {accounts}")
ROLLBACK = _alteration("rollback", "ALTER TABLE {accounts} EXECUTE rollback_to_snapshot({snapshot})")
ADD_COLUMN = _alteration("add column", "ALTER TABLE {accounts} ADD COLUMN {new} bigint")
RENAME_COLUMN = _alteration("rename column", "ALTER TABLE {accounts} RENAME COLUMN {old} TO {new}")
DROP_COLUMN = _alteration("drop column", "ALTER TABLE {accounts} DROP COLUMN {old}")
REMOVE_ORPHANS = _upkeep("remove orphans", 1, "remove_orphan_files(retention_threshold => '0s')")
ALTERATIONS = (TRUNCATE, ROLLBACK, ADD_COLUMN, RENAME_COLUMN, DROP_COLUMN, REMOVE_ORPHANS)
# Even an insert has a conflict with the loss of a column.
CHANGES_BESIDE_ALTERATIONS = tuple(
    replace(change, name="deposit beside alterations", errors=_CONFLICT) if change.verb == "insert" else change
    for change in CHANGES
)


def summary(table: str, condition: str = "true") -> str:
    return (
        "SELECT branch, count(*) AS n, sum((id % 9973 + 1) * balance) AS total, sum(pin) AS pins"
        f" FROM {table} WHERE {condition} GROUP BY 1"
    )


# They have few variants, so there is mostly an earlier result that could be reused, rightly or not.
READS = (
    Template("all balances", 2, "written", summary("{accounts}")),
    Template("balances of a branch", 2, "written", summary("{accounts}", f"branch = {_BRANCH}")),
    Template("balances in a window", 1, "written", summary("{accounts}", "id >= {a} * 2 - 16")),
    Template("balances by a masked column", 1, "written", summary("{accounts}", "pin < 7")),
)
# Of the tables that the writer changes.
DASHBOARDS = (
    Template("batches", 1, "snapshot", "SELECT batch, count(*) AS n, sum(amount) AS total FROM {table} GROUP BY 1"),
    Template(
        "batches in a window",
        1,
        "snapshot",
        "SELECT batch, count(*) AS n, sum(amount) AS total FROM {table} WHERE batch >= {a} % 3 * 8 GROUP BY 1",
    ),
)

# The guest's rules are in cluster/engine.py. These are the tables as the oracle takes the guest to see them.
GUESTS_ACCOUNTS = "(SELECT id, branch, balance, pin % 10 AS pin FROM accounts WHERE (balance + pin) % 3 > 0)"
_GUESTS_SHIPMENTS = (
    "WITH shipments AS (SELECT s.id, s.customer % 100 AS customer, port, substr(state, 1, 1) || '***' AS state, price"
    " FROM main.shipments s JOIN customers c ON c.id = s.customer WHERE tier < 4 AND port <> 3) "
)
MASKED = tuple(
    Template(f"masked {name}", 1, "bag", sql, _GUESTS_SHIPMENTS + sql, rows=400)
    for name, sql in {
        "rows": "SELECT id, customer, state, price FROM shipments WHERE id % 60 = {a}",
        "condition": "SELECT port, count(*) AS n FROM shipments WHERE customer = {a} AND state <> 'held' GROUP BY 1",
        "join": "SELECT s.state, c.tier, count(*) AS n, sum(s.price) AS total FROM shipments s"
        " JOIN customers c ON c.id = s.customer WHERE c.id % 12 = {a} GROUP BY 1, 2",
    }.items()
)

HISTORY_COLUMNS = 'SELECT query_id, "user", principal, state, error_code FROM system.runtime.history'
OWN_HISTORY = Template("own history", 1, "history", f"{HISTORY_COLUMNS} WHERE query_id LIKE '%{{a}}7'", rows=200)

OF_ACCOUNTS = {
    template.name: template
    for template in (OPEN, *CHANGES, *UPKEEP, END_UPKEEP, *READS, *ALTERATIONS, *CHANGES_BESIDE_ALTERATIONS)
}
OF_REPORTS = {template.name: template for template in (*DASHBOARDS, *MASKED, OWN_HISTORY)}
