"""The shapes that analysts write, each with holes that a seed fills. Every answer is small, and only one is right."""

import itertools
import random
import re

FILLINGS = {
    "few": ["kind", "country", "quantity", "day", "date_trunc('month', happened)", "extract(hour FROM happened)"],
    "many": ["user_id", "session", "item_id", "url"],
    "number": ["amount", "score", "quantity"],
    "exact": ["amount", "quantity"],
    "order": ["happened", "amount", "score", "day", "session"],
    "value": ["user_id", "session", "item_id", "url", "amount", "day"],
    "where": [
        *["true"] * 3,
        "day >= DATE '2023-04-01'",
        "kind <> 'buy'",
        "amount IS NOT NULL",
        "year(happened) = 2024",
        "coalesce(country, '') NOT IN ('country 3', 'country 4')",
    ],
    "total": [
        *("count(*)", "sum({number})", "min({value})", "max({order})", "avg(score)", "avg(quantity)"),
        *("count(DISTINCT {value})", "sum(CASE WHEN kind = 'cart' THEN {exact} ELSE 0 END)", "stddev(score)"),
        *("count(*) FILTER (WHERE quantity > 2)", "max_by(id, id * 7 % 100000007)", "bool_or(score > 9)"),
    ],
    "text": [
        *("lower(url)", "substr(url, 22, 3)", "split_part(url, '/', 4)", "replace(session, 'session', 's')"),
        *("regexp_extract(url, '[0-9]+')", "regexp_replace(url, '\\?.*', '')", "kind || '/' || country"),
        *("CAST(day AS varchar)", "CAST(user_id AS varchar)", "CAST(amount AS varchar)", "upper(trim(country))"),
        *("lpad(session, 20, '0')", "reverse(session)", "CAST(length(url) AS varchar)"),
    ],
    "time": [
        *("date_trunc('week', happened)", "date_trunc('day', happened)", "CAST(happened AS date)", "month(day)"),
        *("date_diff('day', DATE '2023-01-01', day)", "happened + INTERVAL '1' MONTH", "quarter(happened)"),
    ],
    "ranking": ["row_number()", "rank()", "dense_rank()", "ntile(10)", "percent_rank()", "cume_dist()"],
    "join": ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"],
    "events": ["(SELECT * FROM events WHERE {where})"],
    "set": ["UNION", "INTERSECT", "EXCEPT", "EXCEPT ALL"],
    "partition": ["", "", "PARTITION BY {many}", "PARTITION BY {few}"],
    "sliding": ["sum({exact})", "avg(quantity)", "max({exact})", "count(amount)"],
    "measure": ["avg(score)", "var_pop(score)", "max(score)", "sum({exact}) FILTER (WHERE kind = 'buy')"],
    "frame": ["30 PRECEDING", "BETWEEN 30 PRECEDING AND 1 PRECEDING", "BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"],
    "not": ["", "NOT"],
    "users": ["tier = 'team'", "joined < DATE '2021-01-01'", "home = 'country 7'", "name LIKE '%77%'", "true"],
}
# `{hole}` is filled anew each time, and `{hole1}` with the same text wherever it stands. A shape that starts with
# SELECT is the whole query. Any other is the FROM of many rows, whose column `v` is summarized.
SHAPES = {
    "report": "SELECT {few}, {total}, {total}, {total} FROM {events} GROUP BY 1",
    "totals": "SELECT {total}, {total}, {total} FROM {events}",
    "many groups": "(SELECT {total} AS v FROM {events} GROUP BY {many})",
    "two keys": "(SELECT {total} AS v FROM {events} GROUP BY {many}, {few})",
    "top groups": "SELECT {many1}, count(*) FROM {events} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
    "distinct": "(SELECT DISTINCT {many} AS v, {few} AS w FROM {events})",
    "distinct counts": "SELECT {few}, count(DISTINCT {many}), count(DISTINCT {value}), count(*) "
    "FROM {events} GROUP BY 1",
    "all distinct": "SELECT count(DISTINCT {many}), count(DISTINCT {value}), sum(quantity) FROM {events}",
    "rollup": "SELECT kind, country, {total}, {total} FROM {events} GROUP BY ROLLUP (kind, country)",
    "cube": "(SELECT sum({exact}) AS v FROM {events} GROUP BY CUBE (kind, day, item_id))",
    "lists": "(SELECT array_agg({value} ORDER BY id)[1] AS v FROM {events} GROUP BY {many})",
    "medians": "(SELECT median(score) AS v FROM {events} GROUP BY {few})",
    "text": "(SELECT {text} AS v FROM {events})",
    "text groups": "(SELECT count(*) AS v FROM {events} GROUP BY {text})",
    "times": "(SELECT count(*) AS v FROM {events} GROUP BY {time})",
    "search": "SELECT count(*) FROM {events} WHERE {text} LIKE '%12%' OR url LIKE '%/cart/7%'",
    "top rows": "SELECT id, url FROM {events} ORDER BY {order} DESC, id LIMIT 100",
    "deep page": "SELECT id, url FROM {events} ORDER BY {order}, id OFFSET 200000 LIMIT 50",
    "star": "SELECT tier, category, sum({exact}) FROM {events} JOIN users USING (user_id) JOIN items USING (item_id) "
    "WHERE {users} GROUP BY 1, 2",
    "outer join": "SELECT home, count(*), count(id) FROM {events} {join} users USING (user_id) GROUP BY 1",
    "self join": "SELECT a.kind, b.kind, count(*) FROM {events} a JOIN events b ON a.session = b.session "
    "AND a.happened < b.happened GROUP BY 1, 2",
    "join on text": "SELECT tier, count(*) FROM {events} "
    "JOIN users ON name = 'User Number ' || CAST(item_id AS varchar) GROUP BY 1",
    "join on either": "SELECT count(*) FROM (SELECT * FROM events WHERE id % 1000 = 0) e "
    "JOIN users u ON e.user_id = u.user_id OR e.id = u.referrer",
    "join on nulls": "SELECT count(*), sum(n) FROM {events} "
    "JOIN (SELECT {many1} AS k, count(*) AS n FROM events GROUP BY 1) g ON {many1} IS NOT DISTINCT FROM k",
    "calendar": "SELECT d, count(*) FROM (SELECT DISTINCT day AS d FROM events) days "
    "JOIN users ON joined BETWEEN d - INTERVAL '6' DAY AND d GROUP BY 1",
    "in": "SELECT kind, count(*) FROM {events} WHERE user_id {not} IN "
    "(SELECT user_id FROM users WHERE {users}) GROUP BY 1",
    "in facts": "SELECT tier, count(*) FROM users WHERE user_id {not} IN "
    "(SELECT user_id FROM {events} WHERE user_id IS NOT NULL) GROUP BY 1",
    "in or": "SELECT count(*) FROM {events} WHERE quantity > 9 OR {many1} {not} IN "
    "(SELECT {many1} FROM events WHERE kind = 'buy')",
    "exists": "SELECT count(*) FROM {events} a WHERE {not} EXISTS "
    "(SELECT 1 FROM events b WHERE b.session = a.session AND b.happened > a.happened AND b.kind = 'buy')",
    "exists hot": "SELECT count(*) FROM users u WHERE {not} EXISTS "
    "(SELECT 1 FROM {events} e WHERE e.user_id = u.user_id AND e.day > u.joined)",
    "above average": "SELECT count(*) FROM {events} a WHERE score > (SELECT avg(score) FROM events b "
    "WHERE b.{many1} = a.{many1})",
    "lookup": "(SELECT (SELECT max(happened) FROM {events} e WHERE e.user_id = u.user_id) AS v FROM users u)",
    "latest": "(SELECT (SELECT url FROM events e WHERE e.user_id = u.user_id ORDER BY happened DESC, id LIMIT 1) AS v "
    "FROM users u WHERE {users})",
    "sets": "(SELECT {value1} AS v FROM {events} {set} SELECT {value1} FROM events WHERE kind = 'cart')",
    "cohorts": "SELECT year(born), month(day), count(DISTINCT k) FROM {events} "
    "JOIN (SELECT {many1} AS k, min(day) AS born FROM events GROUP BY 1) b ON k = {many1} GROUP BY 1, 2",
    "cte twice": "(WITH t AS (SELECT {many} AS k, year(day) AS y, sum({number}) AS s FROM events GROUP BY 1, 2) "
    "SELECT b.s - a.s AS v FROM t a JOIN t b ON a.k = b.k WHERE a.y = 2023 AND b.y = 2024)",
    "first of each": "(SELECT id AS v FROM "
    "(SELECT id, row_number() OVER (PARTITION BY {many} ORDER BY {order}, id) AS n FROM {events}) r WHERE n = 1)",
    "rank within": "(SELECT {ranking} OVER (PARTITION BY {many} ORDER BY {order}) AS v FROM {events})",
    "rank within few": "(SELECT {ranking} OVER (PARTITION BY kind ORDER BY {order}) AS v FROM {events})",
    "rank": "(SELECT {ranking} OVER (ORDER BY {order}) AS v FROM {events})",
    "share": "(SELECT score / (1 + sum(score) OVER ({partition})) AS v FROM {events})",
    "running": "(SELECT {sliding} OVER ({partition} ORDER BY {order}, id) AS v FROM {events})",
    "moving": "(SELECT {sliding} OVER ({partition} ORDER BY happened, id ROWS 6 PRECEDING) AS v FROM {events})",
    "trend": "(SELECT {measure} OVER ({partition} ORDER BY happened, id ROWS {frame}) AS v FROM {events})",
    "recent": "(SELECT {sliding} OVER ({partition} ORDER BY happened RANGE INTERVAL '1' HOUR PRECEDING) AS v "
    "FROM {events})",
    "the others": "(SELECT {sliding} OVER (PARTITION BY {many} "
    "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW) AS v FROM {events})",
    "gaps": "(SELECT id - lag(id) OVER ({partition} ORDER BY happened, id) AS v FROM {events})",
}


def queries(count: int, seed: int) -> dict[str, str]:
    """By a name that tells the shape. The shapes take turns."""
    made = {}
    for number, (name, shape) in zip(range(count), itertools.cycle(SHAPES.items())):
        sql = _fill(shape, random.Random(f"{seed} {number}"), {})
        if not sql.startswith("SELECT"):
            sql = f"SELECT count(*), count(v), min(v), max(v) FROM {sql} t"
        made[f"{number} {name}"] = sql
    return made


def _fill(text: str, rng: random.Random, named: dict[str, str]) -> str:
    def filling(hole: re.Match) -> str:
        drawn = _fill(rng.choice(FILLINGS[hole[1]]), rng, named)
        return named.setdefault(hole[0], drawn) if hole[2] else drawn

    return re.sub(r"{([a-z]+)(\d?)}", filling, text)
