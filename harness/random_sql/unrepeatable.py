"""Queries that name something unrepeatable twice, with other columns and filters each time.

No oracle can say what such a subquery gives. But each query here compares it with itself, and counts the rows on
which the two mentions disagree. The answer is 0 if and only if both saw one execution.
"""

import random

# Each has a unique key `k`, a value `v` that may differ between executions, and a column `g` that does not.
SUBQUERIES = [
    "SELECT {key} AS k, {float_total} AS v, count(*) AS g FROM facts GROUP BY 1",
    "SELECT id AS k, random() AS v, {key} AS g FROM facts WHERE id % 7 = 0",
    "SELECT id AS k, f AS v, {key} AS g FROM facts WHERE random() < 0.1",
    "SELECT id AS k, f AS v, {key} AS g FROM facts TABLESAMPLE BERNOULLI (10)",
    "SELECT id AS k, row_number() OVER (PARTITION BY {key} ORDER BY tie) AS v, tie AS g FROM facts",
    "SELECT id AS k, lag(id, 1, -1) OVER (PARTITION BY {key} ORDER BY tie) AS v, tie AS g FROM facts",
    "SELECT id AS k, sum(id) OVER (PARTITION BY {key} ORDER BY tie ROWS 2 PRECEDING) AS v, tie AS g FROM facts",
    "SELECT id AS k, f AS v, {key} AS g FROM facts LIMIT 1000",
    "SELECT id AS k, f AS v, {key} AS g FROM facts ORDER BY tie LIMIT 1000",
    "SELECT {key} AS k, sum(id) AS v, count(*) AS g FROM facts GROUP BY 1 ORDER BY count(*) / 1000 LIMIT 100",
    "SELECT {key} AS k, {any_row} AS v, count(*) AS g FROM facts GROUP BY 1",
    "SELECT DISTINCT ON (k) {key} AS k, id AS v, tie AS g FROM facts",
    "SELECT id AS k, (SELECT random()) AS v, {key} AS g FROM facts WHERE id < 500",
]
CHOICES = {
    "key": ["a", "b", "(a + b) % 300"],
    "float_total": ["sum(f)", "avg(f)", "sum(sqrt(f))", "avg(f * id)"],
    "any_row": ["arbitrary(id)", "max_by(id, tie)", "array_agg(id)[1]"],
}
# All true, but the optimizer cannot know that, and pushes each into one mention alone.
FILTERS = ["TRUE", "k >= 0", "g >= 0", "k + g > -1", "k % 5 < 5"]
DISAGREEMENTS = [
    "SELECT count(*) FROM (SELECT k, v FROM t WHERE {}) x FULL JOIN (SELECT * FROM t WHERE {}) y ON x.k = y.k"
    " WHERE x.v IS DISTINCT FROM y.v",
    "SELECT count(*) FROM (SELECT k, v FROM t WHERE {} EXCEPT SELECT k, v FROM t WHERE {})",
    "SELECT count(*) FROM t WHERE {} AND v NOT IN (SELECT v FROM t WHERE {})",
    "SELECT count(*) FROM t x WHERE {} AND NOT EXISTS (SELECT 1 FROM t WHERE k = x.k AND v = x.v AND {})",
    "SELECT CASE WHEN count(*) = 0 THEN 1 ELSE 0 END FROM t WHERE {} AND v = (SELECT max(v) FROM t WHERE {})",
    "SELECT (SELECT count(*) FROM t WHERE {}) - count(*) FROM (SELECT k FROM t WHERE v > (SELECT min(v) FROM t)"
    " UNION ALL SELECT k FROM t WHERE v <= (SELECT min(v) FROM t) AND {})",
    ", u AS (SELECT k, v FROM t WHERE {}), w AS (SELECT k, v, g FROM t WHERE {})"
    " SELECT count(*) FROM u LEFT JOIN w USING (k) WHERE u.v IS DISTINCT FROM w.v",
    # Named once, but a subquery that is correlated by an inequality reads its outer side twice.
    "SELECT count(*) FROM t WHERE {} AND {} AND"
    " (SELECT count(*) FROM (VALUES 1, 2) n (n) WHERE n + t.k > 0 AND t.v + n > t.v) <> 2",
    # Named once, but read in each round.
    ", r (round, top) AS (SELECT 0, max(v) FROM t WHERE {} UNION ALL"
    " SELECT round + 1, (SELECT max(v) FROM t WHERE {}) FROM r WHERE round < 3) SELECT count(DISTINCT top) - 1 FROM r",
]
FACTS = """
    SELECT id, id * 7919 % 1009 AS a, id * 104729 % 211 AS b, id % 3 AS tie, 1e0 / (id % 977 + 1) * (1 + id % 13) AS f
    FROM range(60000) AS ids (id)"""


def unrepeatable_query(seed: int) -> str:
    rng = random.Random(seed)
    subquery = rng.choice(SUBQUERIES).format(**{name: rng.choice(options) for name, options in CHOICES.items()})
    rest = rng.choice(DISAGREEMENTS).format(*rng.sample(FILTERS, 2))
    return f"WITH {'RECURSIVE ' if ', r (' in rest else ''}t AS ({subquery}) {rest}"
