"""The SQL of those who write to a catalog, of those who read it meanwhile, and of a guest with few rights.

Every write stamps its rows with a `{marker}` of its own, so a table's rows say which writes it has, and how often.
"""

from dataclasses import replace

from check.plan import BUCKET
from check.queries import BUCKETS, Template

# A warehouse, and in a harsh run a REST catalog too.
CATALOG, REST_CATALOG = "lake", "rest"
# Through REST, a write that fails may add a snapshot without rows. It has this in the place of a query's id.
FENCE = "fence"
# The mover with this in its tables' names uses a renamed table's old name again, also through REST.
REUSER = "reusing_"
_TABLE = "{catalog}.default.{table}"
_NAME = f"{_TABLE}_{{name}}"

# Each row claims the size `n` of its bucket. In the first, rows of two executions would make some claim false.
SOURCES = {
    "shuffled": "SELECT CAST({marker} AS BIGINT) AS marker, k, v, bucket, count(*) OVER (PARTITION BY bucket) AS n FROM"
    f" (SELECT s.id AS k, CAST(sum(l.miles) AS BIGINT) AS v, CAST(floor(random() * {BUCKETS}) AS BIGINT) AS bucket"
    " FROM shipments s JOIN legs l ON s.id = l.shipment WHERE s.id % 60 = {a} GROUP BY s.id) t",
    "copied": "SELECT CAST({marker} AS BIGINT) AS marker, id AS k, miles AS v, id AS bucket, CAST(1 AS BIGINT) AS n"
    " FROM legs WHERE vessel % 120 = {a}",
}
LAYOUTS = ("", "WITH (partitioning = ARRAY['bucket(k, 3)'])")
NO_ROWS_WRITTEN = "SELECT 0"


def summary(table: str) -> str:
    """For each marker: its rows, a checksum of them, and how many of its buckets have another size than they claim."""
    return (
        "SELECT marker, sum(size) AS size, sum(total) AS total,"
        " sum(CASE WHEN low = size AND high = size THEN 0 ELSE 1 END) AS mixed FROM"
        " (SELECT marker, bucket, count(*) AS size, sum((k + 1) * v) AS total, min(n) AS low, max(n) AS high"
        f" FROM {table} GROUP BY 1, 2) buckets GROUP BY 1"
    )


def _writing(verb: str, head: str, *errors: str) -> dict[str, Template]:
    return {
        source: Template(
            f"{verb} {source}", 1, "bag", f"{head} {sql}", f"SELECT count(*) FROM ({sql})", 1, verb=verb, errors=errors
        )
        for source, sql in SOURCES.items()
    }


def _defining(verb: str, sql: str) -> Template:
    return Template(verb, 1, "bag", sql, NO_ROWS_WRITTEN, 1, verb=verb, errors=_OF_NAMES)


# Tables that many write at once.
CREATE = _writing("create", f"CREATE TABLE {_TABLE} {{layout}} AS", "ALREADY_EXISTS")
INSERT = _writing("insert", f"INSERT INTO {_TABLE}")
REPLACE = _writing("replace", f"CREATE OR REPLACE TABLE {_TABLE} {{layout}} AS")
READ = Template("read written", 1, "written", summary(_TABLE), rows=10)

# Two names that one client alone makes, moves and drops, as tables and as views.
_OF_NAMES = ("ALREADY_EXISTS", "TABLE_NOT_FOUND")
MAKE_TABLE = _writing("make", f"CREATE TABLE {_NAME} AS", *_OF_NAMES)["copied"]
MAKE_VIEW = _defining("make view", f"CREATE VIEW {_NAME} AS {SOURCES['copied']}")
RENAME = _defining("rename", f"ALTER {{kind}} {_NAME} RENAME TO {{table}}_{{other}}")
DROP = _defining("drop", f"DROP {{kind}} {_NAME}")
# Statements that race each other may also add to a table that goes away under them.
ADD = _writing("add", f"INSERT INTO {_NAME}", "TABLE_NOT_FOUND", "COMMIT_CONFLICT")["copied"]
READ_NAME = Template("read name", 1, "written", summary(_NAME), rows=1, errors=("TABLE_NOT_FOUND",))

# Each place is a folder below this one, and is named by `{table}`.
EXPORTS = "exports"
_TO = f"TO 's3://{BUCKET}/{EXPORTS}/{{table}}'"
EXPORT_FORMATS = ("'PARQUET'", "'CSV', header = true", "'JSON', compression = 'GZIP'")
EXPORT = {
    source: replace(template, sql=f"UNLOAD ({SOURCES[source]}) {_TO} WITH (format = {{format}})")
    for source, template in _writing("unload", "", "ALREADY_EXISTS").items()
}

# The rules are in cluster/engine.py.
_DENIED = {"errors": ("PERMISSION_DENIED",)}
OF_THE_GUEST = (
    Template("denied table", 1, "must_fail", "SELECT count(*) FROM legs WHERE vessel = {a}", **_DENIED),
    Template("denied column", 1, "must_fail", "SELECT max(name) FROM customers WHERE tier < {a}", **_DENIED),
    Template("denied write", 1, "must_fail", f"INSERT INTO {_TABLE} VALUES ({{marker}}, 1, 1, 1, 1)", **_DENIED),
    Template(
        "allowed columns",
        1,
        "bag",
        "SELECT * FROM customers WHERE id % 12 = {a}",
        "SELECT id, tier FROM customers WHERE id % 12 = {a}",
        rows=700,
    ),
)
DENIED_EXPORT = Template("denied export", 1, "must_fail", f"UNLOAD (SELECT 1) {_TO} WITH (format = 'CSV')", **_DENIED)

_EXPORTING = (*EXPORT.values(), DENIED_EXPORT)
_SHARING = (*CREATE.values(), *INSERT.values(), *REPLACE.values(), READ)
_NAMING = (MAKE_TABLE, MAKE_VIEW, RENAME, DROP, ADD, READ_NAME)
BY_NAME = {template.name: template for template in _SHARING + _NAMING + _EXPORTING + OF_THE_GUEST}
