"""The workload's SQL. `{a}` is a small number, so that the oracle has few distinct queries to answer."""

from dataclasses import dataclass, field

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
    # What is accepted with the query besides its SQL.
    time_zone: str | None = None
    limits: dict[str, str] = field(default_factory=dict)
    # What it does, if it writes, and the errors that are not retryable and that it may deserve.
    verb: str | None = None
    errors: tuple[str, ...] = ()


def _counted(source: str) -> str:
    """Shuffles (key, value, bucket) rows by a bucket that differs between executions, and counts each bucket.

    Rows from two executions would repeat or lose keys, or leave a bucket with another size than its rows claim.
    """
    return f"SELECT k, v, bucket, count(*) OVER (PARTITION BY bucket) AS n FROM ({source}) t"


_SOME = "FROM shipments WHERE id % 60 = {a}"
_TIED = f"SELECT id AS k, port, state, row_number() OVER (PARTITION BY port ORDER BY state) AS rn {_SOME}"
_NOW = "CAST(date_part('microsecond', now()) AS BIGINT)"
_TONNES = "FROM shipments WHERE customer % 5 = {a} % 5 GROUP BY customer"
_RANDOM = f"SELECT id, customer, port, state, price, random() AS r {_SOME}"
_SUMS = f"SELECT customer AS k, sum(tonnes) AS v, count(*) AS n, max(port) AS port {_TONNES}"
_EXTREMES = (
    "SELECT k, n FROM sums WHERE v = (SELECT max(v) FROM sums) OR v = (SELECT max(v) FROM sums WHERE k % 2 = 1)"
    " OR v IN (SELECT max(v) FROM sums WHERE n > 10 GROUP BY port)"
)
_TWELFTH = "FROM shipments WHERE id % 12 = {a}"
_BY_PORT = "FROM shipments s JOIN legs l ON s.id = l.shipment WHERE l.vessel % 12 = {a} GROUP BY 1"
ENDLESS = (
    "SELECT sum((x.miles * y.miles + z.hours) % (1009 + {a})) FROM legs x CROSS JOIN legs y CROSS JOIN stops z"
    " WHERE z.leg < 3000"
)
ZONE = "America/Chicago"

# Each names something unrepeatable more than once, with other columns and filters each time. What it gives does not
# depend on which execution that was, as long as every mention saw the same one.
NAMED_TWICE = (
    Template(
        "twice_random",
        2,
        "bag",
        f"WITH t AS ({_RANDOM}) SELECT x.id, x.state, y.price FROM (SELECT id, state, r FROM t WHERE port < 30) x"
        " JOIN (SELECT r, price, id FROM t WHERE state <> 'held') y ON x.r = y.r AND x.id = y.id",
        f"SELECT id, state, price {_SOME} AND port < 30 AND state <> 'held'",
        rows=1200,
    ),
    Template(
        "twice_split",
        1.5,
        "tagged",
        f"WITH t AS ({_RANDOM}) SELECT id, state, port AS either FROM t WHERE r < 0.3"
        " UNION ALL SELECT id, state, customer FROM t WHERE r >= 0.3",
        f"SELECT id, state {_SOME}",
        rows=2000,
    ),
    Template(
        "twice_a_column",
        1,
        "bag",
        f"SELECT t.id, c.tier, t.r - t.r AS nothing FROM ({_RANDOM}) t JOIN customers c ON c.id = t.customer"
        " WHERE t.r < 0.5 + c.tier OR t.r >= 0.5",
        "SELECT s.id, tier, 0e0 FROM shipments s JOIN customers c ON c.id = customer WHERE s.id % 60 = {a}",
        rows=2000,
    ),
    Template(
        "twice_a_scalar",
        1.5,
        "bag",
        "WITH salt AS (SELECT CAST(floor(sum(random()) * 1000) AS BIGINT) AS x, count(*) AS n FROM shipments)"
        " SELECT s.port, count(*) AS n FROM (SELECT port, id + (SELECT x FROM salt) AS k FROM shipments) s JOIN"
        " (SELECT shipment + (SELECT x FROM salt WHERE n > 0) AS k FROM legs WHERE vessel % 12 = {a}) l"
        " ON s.k = l.k GROUP BY 1",
        f"SELECT s.port, count(*) {_BY_PORT}",
    ),
    Template(
        "twice_float_sums",
        2,
        "bag",
        f"WITH sums AS ({_SUMS}) SELECT x.k, x.n, y.port FROM (SELECT k, v, n FROM sums WHERE n > 5) x"
        " JOIN (SELECT port, v, k FROM sums WHERE k % 3 > 0) y ON x.v = y.v AND x.k = y.k",
        f"SELECT k, n, port FROM ({_SUMS}) WHERE n > 5 AND k % 3 > 0",
        rows=1000,
    ),
    Template(
        "twice_float_extremes",
        1.5,
        "bag",
        f"WITH sums AS ({_SUMS}) {_EXTREMES}",
        f"WITH sums AS MATERIALIZED ({_SUMS}) {_EXTREMES}",
        rows=15,
    ),
    Template(
        "twice_ties",
        2,
        "bag",
        f"WITH t AS (SELECT *, row_number() OVER (PARTITION BY port ORDER BY state) AS rn {_SOME})"
        " SELECT x.id, x.sailed, y.price FROM (SELECT id, sailed, port, rn FROM t WHERE id % 7 > 0) x"
        " JOIN (SELECT rn, port, price FROM t WHERE state <> 'held') y ON x.port = y.port AND x.rn = y.rn",
        f"SELECT id, sailed, price {_SOME} AND id % 7 > 0 AND state <> 'held'",
        rows=1400,
    ),
    # More rows than the limit are in the first state.
    Template(
        "twice_tied_limit",
        1.5,
        "some",
        f"WITH t AS (SELECT id, tonnes, port {_TWELFTH} ORDER BY state LIMIT {LIMIT}) SELECT x.id, y.tonnes FROM"
        " (SELECT id FROM t WHERE port < 20 UNION ALL SELECT id FROM t WHERE port >= 20) x"
        " FULL JOIN (SELECT id, tonnes FROM t) y ON x.id = y.id",
        f"SELECT id, tonnes {_TWELFTH} AND state = 'afloat'",
        rows=LIMIT,
    ),
    Template(
        "twice_any_rows",
        1.5,
        "some",
        f"WITH t AS (SELECT id, tonnes, port, price {_TWELFTH} LIMIT {LIMIT}) SELECT id, tonnes FROM t"
        " WHERE id IN (SELECT id FROM t WHERE port < 20) OR id IN (SELECT id FROM t WHERE port >= 20)"
        " AND (SELECT sum(price) FROM t) = (SELECT sum(price) FROM t WHERE tonnes < 1)",
        f"SELECT id, tonnes {_TWELFTH}",
        rows=LIMIT,
    ),
)

TEMPLATES = (
    *NAMED_TWICE,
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
    Template(
        "correlated",
        1.5,
        "bag",
        "SELECT s.id, (SELECT count(*) FROM legs l WHERE l.shipment = s.id AND l.miles > s.port * 200) AS far"
        " FROM shipments s WHERE s.id % 60 = {a}"
        " AND s.price >= (SELECT max(o.price) - 5000 FROM shipments o WHERE o.customer = s.customer)",
        rows=1000,
    ),
    # The subquery has a NULL for some ports and not for others, and so has the column.
    Template(
        "not_in",
        1.5,
        "bag",
        "SELECT s.id, s.customer NOT IN (SELECT o.customer FROM shipments o WHERE o.port = s.port AND o.id % 100 = {a})"
        " AS new FROM shipments s WHERE s.id % 60 = {a} AND s.id NOT IN (SELECT shipment FROM legs WHERE miles < 2000)",
        rows=1100,
    ),
    # These four want few rows of `parcels`, whose files have page indexes and Bloom filters.
    Template(
        "lookup",
        1,
        "bag",
        "SELECT id, grams, note FROM parcels WHERE barcode IN"
        " ({a} * 6001 * 7919 % 1000003, ({a} + 70000) * 7919 % 1000003, ({a} + 200000) * 7919 % 1000003)",
        rows=2,
    ),
    Template(
        "range",
        1,
        "bag",
        "SELECT id, barcode, note FROM parcels WHERE id BETWEEN {a} * 4700 + 499 AND {a} * 4700 + 1500"
        " AND (grams IS NULL OR grams < 9000)",
        rows=400,
    ),
    Template(
        "heaviest",
        1,
        "ordered",
        "SELECT id, grams, note FROM parcels WHERE barcode % 12 = {a} ORDER BY grams DESC NULLS LAST, id LIMIT 20",
        rows=20,
    ),
    Template(
        "few_keys",
        1,
        "bag",
        "SELECT p.id, p.note, s.state FROM parcels p JOIN shipments s ON s.id = p.id WHERE s.customer = 900 + {a}",
        rows=15,
    ),
    # Midnight is another instant in each zone, so a task or an owner that forgot the zone would change the sum.
    Template(
        "in_a_zone",
        2,
        "bag",
        "SELECT s.port, sum(CAST(to_unixtime(CAST(CAST(s.sailed AS timestamp) AS timestamp with time zone)) AS BIGINT))"
        f" AS midnights {_BY_PORT}",
        f"SELECT s.port, sum(CAST(epoch(timezone('{ZONE}', CAST(s.sailed AS timestamp))) AS BIGINT)) {_BY_PORT}",
        time_zone=ZONE,
    ),
    # Only a limit or a cancel ends these two.
    Template("out_of_time", 0.4, "must_fail", ENDLESS, limits={"query_max_run_time": "2s"}),
    Template("out_of_cpu", 0.4, "must_fail", ENDLESS, limits={"query_max_cpu_time": "1s"}),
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
