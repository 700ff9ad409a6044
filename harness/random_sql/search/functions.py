"""Queries for the functions that treat a large batch, or very many groups, in a way of their own."""

import random

from .queries import Query


def by_day(rng: random.Random) -> Query:
    field, unit = rng.choice(["year", "quarter", "month", "week", "day"]), rng.choice(["month", "quarter", "year"])
    keys = f"{field}(sold_at), CAST(date_trunc('{unit}', sold_at) AS date), hour(sold_at) % 3"
    return Query(f"SELECT {keys}, count(*), sum(cost) FROM sales GROUP BY 1, 2, 3")


def texts(rng: random.Random) -> Query:
    text = rng.choice(["url || store", "store || CAST(cost AS varchar)"])
    measures = f"min(upper({text})), max(lower({text})), sum(length({text}) * quantity)"
    return Query(f"SELECT product_id, {measures} FROM sales WHERE quantity > {rng.randrange(20)} GROUP BY 1")


def percentiles(rng: random.Random) -> Query:
    """An order has so few sales that its percentiles are exact."""
    calls = ", ".join(f"approx_percentile(revenue, {rng.randrange(101) / 100}) AS p{n}" for n in range(3))
    each = f"SELECT order_id, {calls} FROM sales WHERE id < 200000 GROUP BY 1"
    return Query(f"SELECT sum(p0 * (order_id % 7)), sum(p1), count(p2), max(p2) FROM ({each}) t", is_portable=False)


def rare_groups(rng: random.Random) -> Query:
    """Keys hardly repeat, so partial aggregates hand on rows in place of states."""
    calls = f"{rng.choice(['min_by', 'max_by'])}(cost, id) AS a, bool_or(quantity > 9) FILTER (WHERE cost > 9000) AS b"
    each = f"SELECT {calls} FROM sales GROUP BY reference % {rng.randrange(1_500_000, 2_500_000)}"
    return Query(f"SELECT b, count(*), sum(a) FROM ({each}) t GROUP BY 1")


def lists(rng: random.Random) -> Query:
    """Lists cross a shuffle, and some of their elements fail."""
    made = (
        f"SELECT ARRAY[revenue, try(cost / (quantity % {rng.randint(2, 9)}))] AS items, id FROM sales WHERE id % 9 = 0"
    )
    ranked = f"SELECT items, row_number() OVER (PARTITION BY id % 5000 ORDER BY id) AS place FROM ({made}) m"
    return Query(f"SELECT place, count(item), sum(item) FROM ({ranked}) r CROSS JOIN UNNEST(items) u(item) GROUP BY 1")


FUNCTION_SHAPES = [by_day, texts, percentiles, rare_groups, lists]
