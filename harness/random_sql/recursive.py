"""Recursions whose step joins, groups or sorts their own rows, which must start afresh in each round."""

import random

EDGES = "SELECT (i * 7919) % 61 AS source, (i * i + 3 * i) % 67 AS target, i % 3 AS kind FROM range(150) t(i)"
# What the step takes for the rows of the last round. Each has the column `n`.
LAST_ROUNDS = [
    "r",
    "(SELECT DISTINCT n FROM r)",
    "(SELECT max(n) AS n FROM r)",
    "(SELECT min(n) AS n FROM r GROUP BY n % 3)",
    "(SELECT n FROM r ORDER BY n DESC LIMIT 3)",
    "(SELECT n FROM (SELECT n, rank() OVER (PARTITION BY n % 2 ORDER BY n) AS place FROM r) WHERE place < 3)",
]
STEPS = [
    "SELECT target FROM {last} l JOIN {edges} e ON {key} = n",
    "SELECT target FROM {edges} e JOIN {last} l ON {key} = n",
    "SELECT coalesce(target, (n + 1) % 70) FROM {last} l LEFT JOIN {edges} e ON {key} = n",
    "SELECT target FROM {edges} e LEFT JOIN {last} l ON {key} = n WHERE coalesce(n, -1) >= 0",
    "SELECT target FROM {edges} e WHERE {key} IN (SELECT n FROM {last} l)",
    "SELECT (n * 2 + 1) % 70 FROM {last} l WHERE n IN (SELECT {key} FROM {edges} e)",
    "SELECT (n + 5) % 70 FROM {last} l WHERE NOT EXISTS (SELECT 1 FROM {edges} e WHERE {key} = n AND target < 9)",
    "SELECT target FROM {last} l JOIN {edges} e ON source BETWEEN n AND n + 1",
]


def recursive_query(seed: int) -> str:
    """Over the table `edges`. It ends, since its values are few and `UNION` drops those that it has seen."""
    rng = random.Random(seed)
    edges = rng.choice(["edges", "(SELECT * FROM edges WHERE kind > 0)", "(SELECT * FROM edges WHERE source < 30)"])
    key = rng.choice(["source", "source + 1", "CAST(source AS double)"])
    step = rng.choice(STEPS).format(last=rng.choice(LAST_ROUNDS), edges=edges, key=key)
    start = f"SELECT source FROM edges WHERE target < {rng.randint(1, 9)}"
    return f"WITH RECURSIVE r(n) AS ({start} UNION {step}) SELECT n FROM r"
