"""The workload's SQL. `{a}` is a small number, so that the oracle has few distinct queries to answer."""

from dataclasses import dataclass

VARIANTS = 12
BUCKETS = 16
LIMIT = 1500


@dataclass(frozen=True)
class Template:
    name: str
    weight: float
    # How the rows are compared with the oracle's: a function of judge/rules.py.
    rule: str
    sql: str
    # What the oracle is asked, if the query has no single right answer.
    oracle: str | None = None
    # About how many rows it gives, to choose a page size by.
    rows: int = 40


def _counted(source: str) -> str:
    """Shuffles (key, value, bucket) rows by a bucket that differs between executions, and counts each bucket.

    Rows from two executions would repeat or lose keys, or leave a bucket with another size than its rows claim.
    """
    return f"SELECT k, v, bucket, count(*) OVER (PARTITION BY bucket) AS n FROM ({source}) t"


_SOME = "FROM shipments WHERE id % 60 = {a}"
_TIED = f"SELECT id AS k, port, state, row_number() OVER (PARTITION BY port ORDER BY state) AS rn {_SOME}"
_NOW = "CAST(date_part('microsecond', now()) AS BIGINT)"
_TONNES = "FROM shipments WHERE customer % 5 = {a} % 5 GROUP BY customer"

TEMPLATES = (
    Template("tiny", 2, "ordered", "SELECT id, name FROM ports WHERE id >= {a} ORDER BY id"),
    Template("empty", 1, "bag", "SELECT customer, count(*) AS n FROM shipments WHERE tonnes > {a} + 1 GROUP BY 1"),
    Template(
        "totals",
        3,
        "bag",
        "SELECT state, count(*) AS n, count(customer) AS known, sum(price) AS total, max(sailed) AS latest"
        " FROM shipments WHERE port <> {a} GROUP BY state",
    ),
    Template(
        "three_way_join",
        5,
        "ordered",
        "SELECT c.tier, s.state, count(*) AS n, sum(l.miles) AS miles, sum(s.price) AS total FROM legs l"
        " JOIN shipments s ON s.id = l.shipment JOIN customers c ON c.id = s.customer"
        " WHERE l.vessel % 12 <> {a} GROUP BY 1, 2 ORDER BY 1, 2",
    ),
    Template(
        "outer_join",
        3,
        "bag",
        "SELECT s.port, count(*) AS n, count(s.id) AS shipments, count(l.id) AS legs FROM"
        " (SELECT * FROM shipments WHERE id % 12 <> {a}) s FULL JOIN (SELECT * FROM legs WHERE miles < 3000) l"
        " ON s.id = l.shipment GROUP BY 1",
    ),
    Template(
        "anti_join",
        3,
        "bag",
        "SELECT s.id, s.price FROM shipments s WHERE s.id % 6 = {a} % 6"
        " AND NOT EXISTS (SELECT 1 FROM legs l WHERE l.shipment = s.id)",
        rows=1600,
    ),
    Template(
        "distinct",
        3,
        "bag",
        "SELECT vessel % 20 AS fleet, count(DISTINCT shipment) AS n FROM legs WHERE miles > {a} * 500 GROUP BY 1",
    ),
    Template(
        "used_twice",
        3,
        "bag",
        "WITH spend AS (SELECT customer, sum(price) AS total FROM shipments WHERE port <> {a} GROUP BY 1)"
        " SELECT customer, total FROM spend WHERE total * 10 > (SELECT max(total) FROM spend)",
    ),
    Template(
        "top",
        2,
        "ordered",
        "SELECT shipment, sum(miles) AS miles FROM legs WHERE vessel % 12 <> {a} GROUP BY 1"
        " ORDER BY 2 DESC, 1 LIMIT 300 OFFSET 7",
        rows=300,
    ),
    Template(
        "sorted_join",
        5,
        "ordered",
        "SELECT l.id, s.sailed, s.state, l.miles FROM legs l JOIN shipments s ON s.id = l.shipment"
        " WHERE l.id % 150 = {a} ORDER BY s.sailed, l.id",
        rows=2000,
    ),
    Template("scan", 3, "bag", f"SELECT id, customer, state, price {_SOME}", rows=2000),
    Template(
        "running_total",
        3,
        "bag",
        f"SELECT id, sum(price) OVER (PARTITION BY port ORDER BY sailed, id) AS so_far {_SOME}",
        rows=2000,
    ),
    Template(
        "long",
        1.5,
        "bag",
        "SELECT v.vessel, v.n, v.miles, count(s.id) AS shipments FROM"
        " (SELECT x.vessel, count(*) AS n, sum(x.miles * y.miles % 1009) AS miles FROM legs x JOIN legs y"
        " ON x.vessel = y.vessel AND x.id % 12 <> {a} GROUP BY 1) v"
        " LEFT JOIN shipments s ON s.customer = v.vessel GROUP BY 1, 2, 3",
        rows=3000,
    ),
    # Both tables lie in the order of the key, which lets an engine join and group them without a shuffle.
    Template(
        "in_key_order",
        4,
        "bag",
        "SELECT stops, count(*) AS legs, sum(hours) AS hours FROM (SELECT l.id, count(s.leg) AS stops,"
        " sum(s.hours) AS hours FROM legs l LEFT JOIN stops s ON s.leg = l.id WHERE l.vessel % 12 <> {a} GROUP BY 1) t"
        " GROUP BY 1",
        rows=10,
    ),
    # Rows meet only if every task, under every owner, has the same `now()`.
    Template(
        "one_now",
        2,
        "bag",
        f"SELECT s.port, count(*) AS n FROM shipments s JOIN legs l ON s.id + {_NOW} = l.shipment + {_NOW}"
        " WHERE l.vessel % 12 = {a} GROUP BY 1",
    ),
    Template(
        "random_buckets",
        4,
        "counted",
        _counted(f"SELECT id AS k, tonnes AS v, CAST(floor(random() * {BUCKETS}) AS BIGINT) AS bucket {_SOME}"),
        f"SELECT id, tonnes {_SOME}",
        rows=2000,
    ),
    Template(
        "random_groups",
        3,
        "totals",
        "SELECT CAST(floor(random() * 500) AS BIGINT) AS bucket, count(*) AS n, sum(l.id) AS ids"
        " FROM legs l JOIN shipments s ON s.id = l.shipment WHERE s.port <> {a} GROUP BY 1",
        "SELECT count(*), sum(l.id) FROM legs l JOIN shipments s ON s.id = l.shipment WHERE s.port <> {a}",
        rows=500,
    ),
    Template(
        "random_tags",
        3,
        "tagged",
        "SELECT p.id, count(*) AS n, p.tag FROM shipments s JOIN"
        " (SELECT id, CAST(floor(random() * 1000000) AS BIGINT) AS tag FROM customers WHERE id % 12 = {a}) p"
        " ON p.id = s.customer GROUP BY p.id, p.tag",
        "SELECT customer, count(*) FROM shipments WHERE customer % 12 = {a} GROUP BY 1",
        rows=660,
    ),
    Template(
        "any_rows",
        2,
        "some",
        f"SELECT shipment, count(*) AS n FROM legs WHERE shipment % 12 = {{a}} GROUP BY 1 LIMIT {LIMIT}",
        "SELECT shipment, count(*) FROM legs WHERE shipment % 12 = {a} GROUP BY 1",
        rows=LIMIT,
    ),
    Template(
        "any_rows_shuffled",
        3,
        "some_counted",
        _counted(f"SELECT id AS k, tonnes AS v, port AS bucket FROM shipments WHERE id % 12 = {{a}} LIMIT {LIMIT}"),
        "SELECT id, tonnes FROM shipments WHERE id % 12 = {a}",
        rows=LIMIT,
    ),
    Template(
        "tied_numbers",
        4,
        "numbered",
        f"SELECT k, port, state, rn, sum(k) OVER (PARTITION BY rn) AS peers FROM ({_TIED}) t",
        _TIED,
        rows=2000,
    ),
    Template(
        "float_sums",
        4,
        "counted",
        # The bucket is the sum's last bits, which depend on the order in which it was added up.
        _counted(
            f"SELECT k, v, CAST(v * 1e15 AS BIGINT) % {BUCKETS} AS bucket"
            f" FROM (SELECT customer AS k, sum(tonnes) AS v {_TONNES}) sums"
        ),
        f"SELECT customer, sum(tonnes) {_TONNES}",
        rows=1600,
    ),
    # `{table}` is one of those that the writer is changing. It is scanned twice, and both must see one version.
    Template(
        "changing",
        12,
        "snapshot",
        "SELECT coalesce(x.batch, y.batch) AS batch, c.tier, count(*) AS n, sum(x.amount + y.customer) AS total"
        " FROM {table} x FULL JOIN (SELECT * FROM {table} WHERE id % 12 <> {a}) y ON x.id = y.id AND x.batch = y.batch"
        " LEFT JOIN customers c ON c.id = x.customer GROUP BY 1, 2",
        rows=100,
    ),
    Template(
        "division_by_zero",
        1,
        "must_fail",
        "SELECT shipment, 1000 / (sum(miles) * (shipment - (SELECT min(shipment) FROM legs WHERE shipment > {a})))"
        " FROM legs WHERE shipment < 2000 GROUP BY 1",
        rows=1800,
    ),
    Template("bad_sql", 0.5, "must_fail", "SELECT no_such_column_{a} FROM shipments"),
)
BY_NAME = {template.name: template for template in TEMPLATES}
