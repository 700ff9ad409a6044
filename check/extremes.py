"""More SQL for a harsh run: results that pause, queries close to their limits, and what an attacker sends."""

import dataclasses

from check import queries
from check.queries import ENDLESS, Template

UNREAD, RUN_TIME = "result_max_unread_size", "query_max_run_time"
_TIME = ("EXCEEDED_TIME_LIMIT",)


def _limited(name: str, limit: str, value: str, **changes) -> Template:
    return dataclasses.replace(queries.BY_NAME[name], name=f"{name}, {value}", limits={limit: value}, **changes)


def _either_side(name: str, sql: str, rows: int, limit: str, above: str, below: str, error: str) -> list[Template]:
    return [
        Template(f"within its {name}", 4, "bag", sql, rows=rows, limits={limit: above}),
        Template(f"beyond its {name}", 1, "must_fail", sql, rows=rows, limits={limit: below}, errors=(error,)),
    ]


_EXPORT = "SELECT id, miles FROM legs WHERE id % 24 = {a}"
PAUSING = (
    *(Template(f"export, {size}", 2, "bag", _EXPORT, rows=12_500, limits={UNREAD: size}) for size in ("0B", "10kB")),
    _limited("sorted_join", UNREAD, "0B", weight=1),
    _limited("random_buckets", UNREAD, "0B", weight=1),
    _limited("tied_numbers", UNREAD, "1kB", weight=1),
)
NEAR_A_LIMIT = (
    # It reads all of `legs` once, which is 6.0 MB.
    *_either_side(
        "scan limit",
        "SELECT (vessel + {a}) % 40 AS k, sum(id) AS x, sum(shipment) AS y, sum(miles) AS z FROM legs GROUP BY 1",
        40,
        "query_max_scan_physical_bytes",
        "6500000B",
        "4500000B",
        "EXCEEDED_SCAN_LIMIT",
    ),
    # Its values take 80 kB, and each page some hundred bytes more.
    *_either_side(
        "result limit",
        "SELECT id, miles FROM legs WHERE id % 60 = {a}",
        5000,
        "query_max_result_size",
        "110kB",
        "60kB",
        "EXCEEDED_RESULT_LIMIT",
    ),
    _limited("three_way_join", RUN_TIME, "3s", weight=2, errors=_TIME),
    _limited("long", RUN_TIME, "8s", weight=1, errors=_TIME),
)

FLOOD = Template("flood", 1, "must_fail", ENDLESS, limits={RUN_TIME: "10s"}, errors=_TIME)
NEVER_READ = Template(
    "never read",
    1,
    "must_fail",
    "SELECT p.note, c.name FROM parcels p CROSS JOIN customers c WHERE c.id > {a}",
    rows=1000,
    limits={UNREAD: "1MB", "query_max_result_size": "30MB", RUN_TIME: "120s"},
    errors=("EXCEEDED_RESULT_LIMIT", *_TIME),
)
LARGE_PAGES = Template("large pages", 1, "bag", "SELECT id, note FROM parcels WHERE id > {a}", rows=20_000)
_DOUBLING = "".join(f", t{n + 1} AS (SELECT a.x FROM t{n} a, t{n} b)" for n in range(40))
_TOO_COMPLEX = {
    "brackets": "SELECT " + "(" * 50_000 + "{a}" + ")" * 50_000,
    "a chain": "SELECT " + "1 + " * 100_000 + "{a}",
    "unions": "SELECT {a}" + " UNION ALL SELECT 1" * 20_000,
    "doubling": f"WITH t0 AS (SELECT {{a}} AS x){_DOUBLING} SELECT * FROM t40",
    "arrays": "SELECT " + "ARRAY[" * 90 + "{a}" + "]" * 90,
    "subqueries": "SELECT " + "(SELECT " * 90 + "{a}" + ")" * 90,
    "a cube": f"SELECT {{a}} FROM ports GROUP BY CUBE({', '.join(f'id + {n}' for n in range(30))})",
    "tokens": "SELECT {a} IN (" + "1, " * 1_000_000 + "1)",
}
TOO_MUCH = (
    *(Template(name, 1, "must_fail", sql, errors=("QUERY_TOO_COMPLEX",)) for name, sql in _TOO_COMPLEX.items()),
    Template("too long", 1, "must_fail", "SELECT {a} -- " + "x" * (5 << 20), errors=("BODY_TOO_LARGE",)),
)
_TINY = "SELECT id FROM ports WHERE id > {a}"
JUST_ALLOWED = (
    Template("a long comment", 1, "bag", f"{_TINY} /* {'x' * (1 << 20)} */", _TINY),
    Template(
        "a long list",
        1,
        "bag",
        f"SELECT count(*) AS n FROM legs WHERE id + {{a}} IN ({', '.join(map(str, range(0, 140_000, 7)))})",
        "SELECT count(*) FROM legs WHERE (id + {a}) % 7 = 0 AND id + {a} < 140000",
    ),
)

_ALL = (*PAUSING, *NEAR_A_LIMIT, FLOOD, NEVER_READ, LARGE_PAGES, *TOO_MUCH, *JUST_ALLOWED)
BY_NAME = {template.name: template for template in _ALL}
