"""Queries as BI tools write them. Each shape is a kind of chart or table, and all within it is drawn at random."""

import random
from dataclasses import dataclass

import pyarrow as pa

from ..large_queries import Column
from .expressions import AMOUNTS, CATEGORIES, NUMBERS, TEXTS, Expressions, T, named
from .tables import COLD_COPIES, Schema

# They take turns, so that a short search has all of them. A shape that is listed twice comes twice as often.
SHAPES = [
    *("lookup", "chart", "top_rows", "ranking", "large_join", "top_rows", "window", "headline", "recursion"),
    *("top_rows", "refresh", "uniques", "top_rows", "preview", "subquery", "top_rows", "wide_rows", "odd_join"),
    *("top_rows", "first_of_each", "comparison", "top_rows", "recursion", "top_rows", "rare"),
]
# What `sales` can be joined to, and by which column.
JOINS = [
    ("products", "product_id"),
    ("customers", "customer_id"),
    ("orders", "order_id"),
    ("refunds", "id"),
    ("refunds", "reference"),
]
KINDS = ["JOIN"] * 4 + ["LEFT JOIN"] * 2 + ["RIGHT JOIN", "FULL JOIN"]


@dataclass(frozen=True)
class Query:
    sql: str
    # Whether DuckDB can run it.
    is_portable: bool = True
    # Whether its rows have only one right order.
    is_ordered: bool = False
    # If set, it is sent with this LIMIT, and any of its rows will do.
    any_rows: int | None = None

    @property
    def text(self) -> str:
        return self.sql if self.any_rows is None else f"{self.sql} LIMIT {self.any_rows}"


def query(seed: int, number: int, schema: Schema) -> Query:
    shapes = _Shapes(seed, number, schema)
    sql = getattr(shapes, SHAPES[number % len(SHAPES)])()
    return Query(sql, shapes.is_portable, shapes.is_ordered, shapes.any_rows)


def _listed(items: list[Column]) -> str:
    return ", ".join(f"{item.sql} AS r{number}" for number, item in enumerate(items))


def _joined(items: list[Column]) -> str:
    return ", ".join(item.sql for item in items)


class _Shapes(Expressions):
    def __init__(self, seed: int, number: int, schema: Schema):
        super().__init__(random.Random(f"{seed} {number}"), schema)
        self.seed, self.turn = seed, number // len(SHAPES)
        self.is_ordered = False
        self.any_rows: int | None = None

    def in_turn(self, *choices: T) -> T:
        """For a choice of which every branch must come soon."""
        return choices[(self.seed + self.turn) % len(choices)]

    def sales(self, table: str = "") -> tuple[str, list[Column]]:
        table = table or self.pick("sales", "sales", "sales_by_region", "sales_iceberg")
        return f"{table} s", self.columns_of(table, "s")

    def star(self, joins: tuple[int, ...]) -> tuple[str, list[Column]]:
        """Sales with some of the tables that describe them."""
        source, columns = self.sales()
        for table, key in dict(self.rng.sample(JOINS[:3], self.pick(*joins), counts=[3, 1, 1])).items():
            own = self.columns_of(table, table)
            side = self.pick(table, f"(SELECT * FROM {self.filtered(table, (1,))}) {table}")
            source, columns = f"{source} {self.pick(*KINDS[:6])} {side} ON s.{key} = {table}.{key}", columns + own
        return source, columns

    def ordered(self, sql: str, keys: list[str], limit: bool = True) -> str:
        """The keys must leave no ties between rows that differ."""
        self.is_ordered = True
        offset = f" OFFSET {self.pick(1, 50, 1000)}" if self.chance(0.1) else ""
        cut = f"{offset} LIMIT {self.pick(1, 3, 10, 10, 25, 100, 1001)}" if limit else ""
        return f"{sql} ORDER BY {self.sort_keys(list(dict.fromkeys(keys)))}{cut}"

    def shown(self, items: list[Column], rest: str, *, are_few: bool) -> str:
        """The rows, the first of them in some order, or totals of them all."""
        sql, names = f"SELECT {_listed(items)} FROM {rest}", [f"r{number}" for number in range(len(items))]
        if are_few and self.chance(0.5):
            return sql
        if are_few or self.chance(0.4):
            keys = self.rng.sample(names, len(names))
            return self.ordered(f"SELECT * FROM ({sql}) t", keys, limit=not are_few or self.chance(0.5))
        numbers = [name for name, item in zip(names, items, strict=True) if item.domain is NUMBERS]
        totals = [f"count({name}), min({name})" for name in names] + [f"sum({name} % 100003)" for name in numbers]
        # Products show a value that is in the wrong row.
        totals += [f"sum({numbers[0]} % 97 * ({name} % 1009))" for name in numbers[1:]]
        return f"SELECT count(*), {', '.join(totals)} FROM ({sql}) t"

    def grouped_by(self, keys: list[Column], measures: list[Column], source: str, *, are_few: bool) -> str:
        keys = list({key.sql: key for key in keys}.values())
        grouping = _joined(keys)
        if are_few and self.chance(0.2) and all(key.sql.endswith(f".{key.domain.name}") for key in keys):
            grouping = f"{self.pick('ROLLUP', 'CUBE')} ({grouping})"
        having = f" HAVING count(*) > {self.pick(1, 3, 100)}" if self.chance(0.15) else ""
        return self.shown(keys + measures, f"{source} GROUP BY {grouping}{having}", are_few=are_few)

    def measures(self, columns: list[Column]) -> list[Column]:
        return [self.measure(columns) for _ in range(self.pick(1, 2, 2, 4))]

    def chart(self) -> str:
        source, columns = self.star((0, 1, 1, 2, 3))
        keys = [self.dimension(columns) for _ in range(self.pick(1, 1, 2))]
        return self.grouped_by(keys, self.measures(columns), source + self.where(columns), are_few=True)

    def refresh(self) -> str:
        """One chart for each seed, which is asked for again and again with another period."""
        tile = _Shapes(self.seed, -1, self.schema)
        source, columns = tile.sales("sales")
        keys, measures = [tile.dimension(columns)], [Column(f"sum({tile.number(columns).sql})", NUMBERS)]
        self.is_portable, [day] = tile.is_portable, named(columns, "day")
        since = self.literal(day.domain, self.rng.randrange(len(day.domain.values) // 2))
        return self.shown(keys + measures, f"{source} WHERE s.day >= {since} GROUP BY 1", are_few=True)

    def ranking(self) -> str:
        """Totals for each of very many keys."""
        key = self.in_turn(
            "s.order_id", "s.reference", "products", "CAST(s.order_id AS varchar)", "s.url", "s.customer_id"
        )
        source, columns = self.sales("" if key in ("s.url", "s.customer_id") else "sales")
        if key == "products":
            source += f" {self.pick(*KINDS[:6])} products ON s.product_id = products.product_id"
            keys = named(self.columns_of("products", "products"), "title", "brand", "category")
            return self.grouped_by(
                keys, [Column(f"sum({self.number(columns, 0).sql})", NUMBERS)], source, are_few=False
            )
        return self.grouped_by([Column(key, TEXTS)], self.measures(columns), source, are_few=False)

    def by_product(self) -> str:
        """Reports by what describes a product: for each day, or with distinct counts."""
        source, columns = self.sales("sales")
        own = self.columns_of("products", "products")
        # Successors repeat, so some sales meet several products.
        kind, key = self.in_turn(("JOIN", "product_id"), ("JOIN", "successor"), (self.pick(*KINDS), "product_id"))
        source += f" {kind} products ON s.product_id = products.{key}"
        if self.turn % 2:
            counts = [Column(f"count(DISTINCT s.{name})", NUMBERS) for name in ("customer_id", "order_id")]
            keys = named(own, "category") + named(columns, "status")
            return self.grouped_by(keys, [*counts, self.measure(columns + own)], source, are_few=False)
        keys = named(own, "title", "brand", "category") + named(columns, "day")
        self.rng.shuffle(keys)
        return self.grouped_by(keys, self.measures(columns + own), source, are_few=False)

    def top_rows(self) -> str:
        """A table of a few columns, sorted by a calculated field and then by others."""
        source, columns = self.star((0, 0, 0, 0, 1))
        where, self.parts = self.where(columns, (0, 0, 1)), []
        keys = [self.number(columns, self.pick(1, 1, 2))]
        keys += [self.pick(*self.parts, self.pick(*columns)) for _ in range(self.pick(1, 2))]
        return self.first_rows(self.rng.sample(columns + self.parts, self.pick(1, 3, 5)), source + where, keys)

    def wide_rows(self) -> str:
        """A table of many columns, sorted by one."""
        (source, columns), counts = self.sales(), self.in_turn((0,), (1, 2))
        key = self.pick(*named(columns, "sold_at", "cost", "price", "reference", "shipped", "token", "c0"))
        items = self.rng.sample(columns, self.pick(12, len(columns)))
        return self.first_rows(items, source + self.where(columns, counts), [key])

    def first_rows(self, items: list[Column], source: str, keys: list[Column]) -> str:
        self.rng.shuffle(items := [*items, Column("s.id", NUMBERS)])
        return self.ordered(f"SELECT {_listed(items)} FROM {source}", [key.sql for key in keys] + ["s.id"])

    def lookup(self) -> str:
        """A few rows, by their keys."""
        columns = self.columns_of("sales", "s")
        [key] = named(columns, self.in_turn("token", "id", "reference", "order_id", "url", "sold_at"))
        tests = [f"= {self.constant(key)}", f"IN ({', '.join(self.constant(key) for _ in range(3))})"]
        if key.domain.name in ("id", "order_id"):
            tests.append(f"BETWEEN {(first := self.constant(key))} AND {first} + {self.pick(10, 3000)}")
        items = [*self.rng.sample(columns, self.pick(3, 8)), *named(columns, "url", "token")]
        where = self.where(columns, (0, 0, 1), f"{key.sql} {self.pick(*tests)}")
        return f"SELECT {_listed(items)} FROM sales_{self.turn % COLD_COPIES} s{where}"

    def preview(self) -> str:
        """Any rows, or any values for a filter's list."""
        source, columns = self.sales()
        self.any_rows = self.pick(10, 200, 1000)
        if self.in_turn(True, False):
            items = self.rng.sample(
                named(columns, "customer_id", "product_id", "store", "cost", "day"), self.pick(1, 2)
            )
            return f"SELECT DISTINCT {_listed(items)} FROM {source}{self.where(columns, (0, 1))}"
        items = named(columns, "id") + self.rng.sample(columns, 2)
        return f"SELECT {_listed(items)} FROM {source}{self.where(columns, (1, 2))}"

    def headline(self) -> str:
        """Single figures, and the ranges of a filter's sliders."""
        kind = self.in_turn("ranges", "side by side", "ranges by partition")
        source, columns = self.sales("sales_iceberg" if kind == "ranges by partition" else "")
        if kind == "side by side":
            tested = self.pick(*named(columns, *CATEGORIES, *AMOUNTS))
            tests, measures = [self.predicate(tested) for _ in range(2)], [self.measure(columns).sql for _ in range(3)]
            figures = [f"(SELECT {it} FROM {source} WHERE {self.pick(*tests)})" for it in [*measures, "count(*)"]]
            return f"SELECT {', '.join(figures)}"
        sliders = self.rng.sample(named(columns, "id", "day", "shipped", "revenue", "price", "sold_at", "quantity"), 2)
        ranges = "count(*), " + ", ".join(f"min({it.sql}), max({it.sql})" for it in sliders)
        if kind == "ranges":
            return f"SELECT {ranges} FROM {source}{self.where(columns, (0, 0, 0, 1))}"
        return f"SELECT s.region, {ranges} FROM {source} GROUP BY s.region"

    def hot_key(self) -> str:
        """Four fifths of the sales have one value, which no statistics show."""
        return f"CASE WHEN s.id % 5 = 0 THEN s.order_id ELSE {self.pick('7', 'NULL')} END"

    def uniques(self) -> str:
        """Distinct counts: alone, beside other measures, or as the many columns of a pivot."""
        source, columns = self.sales(self.pick("sales", "sales_by_region"))
        counted = named(columns, "customer_id", "order_id", "reference", "url")
        match self.in_turn("alone", "beside", "pivot", "many groups", "hot key"):
            case "alone":
                keys, counts, others = named(columns, "product_id"), [self.pick(*counted).sql], []
            case "beside":
                keys = [self.pick(*named(columns, "status", "region", "is_gift", "quantity"))]
                counts, others = [it.sql for it in self.rng.sample(counted, 2)], [self.measure(columns)]
            case "hot key":
                keys = [Column(self.hot_key(), NUMBERS)]
                counts, others = [it.sql for it in named(columns, "reference", "url")], [self.measure(columns)]
            case "pivot":
                value, [store] = "s.weight * s.cost", named(columns, "store")
                stores = self.rng.sample(sorted(set(store.domain.values.to_pylist())), 10)
                keys, others = named(columns, "status"), []
                counts = [f"CASE WHEN s.store = '{name}' THEN {value} END" for name in stores]
            case _:
                keys, counts, others = (
                    named(columns, "cost"),
                    ["s.status", "s.store", "s.weight"],
                    [self.measure(columns)],
                )
        measures = [Column(f"count(DISTINCT {value})", NUMBERS) for value in counts] + others
        return self.grouped_by(keys, measures, source, are_few=False)

    def window(self) -> str:
        """Shares of a total, running totals, ranks and differences."""
        kind = self.in_turn("total", "running", "by key", "total", "running", "hot key")
        source, columns = self.sales("sales" if kind == "running" else "")
        value, by = self.number(columns, self.pick(0, 1)).sql, self.pick(*named(columns, "sold_at", "cost", "shipped"))
        groups = {"total": ["", "region", "status", "store"], "running": [""], "by key": ["order_id", "product_id"]}
        if kind == "hot key":
            partition = f"PARTITION BY {self.hot_key()}"
        else:
            partition = f"PARTITION BY s.{group}" if (group := self.pick(*groups[kind])) else ""
        peers = f"{partition} ORDER BY {by.sql}{self.pick('', ' DESC', ' NULLS FIRST')}"
        calls = [f"sum({value}) OVER ({peers})", f"rank() OVER ({peers})", f"row_number() OVER ({peers}, s.id)"]
        calls += [f"max({value}) OVER ({peers}, s.id ROWS UNBOUNDED PRECEDING)"]
        if kind in ("by key", "hot key"):
            calls += [f"lag({value}) OVER ({peers}, s.id)", f"sum({value}) OVER ({peers}, s.id ROWS 6 PRECEDING)"]
        if kind in ("total", "hot key"):
            totals = [f"{total}({value}) OVER ({partition})" for total in ("sum", "count", "max")]
            calls = totals if kind == "total" else calls + totals
        items = [Column(sql, NUMBERS) for sql in ("s.id", self.pick(*calls), "s.reference")] + named(columns, "status")
        return self.shown(items, source + self.where(columns, (0,) if kind == "running" else (0, 0, 1)), are_few=False)

    def first_of_each(self) -> str:
        source, columns = self.star((0, 0, 1))
        group = self.pick(self.dimension(columns), *named(columns, "product_id"))
        by = self.pick(self.number(columns, 1), *named(columns, "sold_at", "price", "revenue"))
        rank = f"{self.pick('rank', 'row_number')}() OVER (PARTITION BY {group.sql} ORDER BY {by.sql} DESC, s.id)"
        ranked = f"SELECT {_listed([group, by, *named(columns, 'id')])}, {rank} AS place FROM {source}"
        return f"SELECT * FROM ({ranked}{self.where(columns)}) t WHERE place {self.pick('= 1', '<= 3', '< 10')}"

    def large_join(self) -> str:
        """Both sides have about a million rows or more, and both are needed above the join."""
        # Each of the first five suits another way of bringing the sides together.
        table, key, kind, test = self.in_turn(
            ("orders", "order_id", self.pick("JOIN", "LEFT JOIN"), ""),
            ("customers", "customer_id", self.pick("JOIN", "LEFT JOIN"), ""),
            ("refunds", "id", "JOIN", ""),
            ("refunds", "reference", "RIGHT JOIN", ""),
            ("refunds", "reference", "RIGHT JOIN", " WHERE refunds.reason IS NOT NULL"),
            *((*self.pick(*JOINS[1:]), self.pick(*KINDS), None) for _ in range(3)),
        )
        (source, columns), own = self.sales("" if test is None else "sales"), self.columns_of(table, table)
        value = f"sum({self.number(columns, 0).sql} - {self.pick(*named(own, *AMOUNTS)).sql})"
        texts = [Column(f"max({it.sql})", it.domain) for it in named(columns, "url", "token")]
        source += f" {kind} {table} ON s.{key} = {table}.{key}{self.where(columns + own) if test is None else test}"
        keys = [self.pick(*named(own, *CATEGORIES))] + [self.dimension(columns)] * self.chance(0.3)
        return self.grouped_by(keys, [Column(value, NUMBERS), *texts], source, are_few=True)

    def subquery(self) -> str:
        source, columns = self.sales()
        table, key = self.pick(*JOINS)
        rest, no = f"FROM {self.filtered(table, (1, 2))}", self.pick("", "", "NOT ")
        newest = self.pick(*named(columns, "day", "shipped", "cost", "order_id")).sql
        test = self.in_turn(
            f"s.{key} {no}IN (SELECT {table}.{key} {rest})",
            f"{newest} >= (SELECT max({newest}) FROM {source}{self.where(columns)})",
            f"{no}EXISTS (SELECT 1 {rest} AND {table}.{key} = s.{key})",
        )
        source += self.where(columns, (0, 1), test)
        return self.grouped_by([self.dimension(columns)], self.measures(columns), source, are_few=True)

    def odd_join(self) -> str:
        """On a range, or on either of two keys. They take few rows, since unoptimized they try every pair."""
        (source, columns), kind = self.sales(), self.pick(*KINDS[:6])
        [id] = named(columns, "id")
        if self.in_turn(True, False):
            table, rows, on = "bands", 100_000, f"{self.number(columns, 0).sql} BETWEEN bands.low AND bands.high"
        else:
            table, rows, on = (
                "products",
                6_000,
                "s.product_id = products.product_id OR s.product_id = products.successor",
            )
        few = f"(SELECT * FROM {source} WHERE s.id BETWEEN {(first := self.constant(id))} AND {first} + {rows}) s"
        keys = named(self.columns_of(table, table), "band", "brand")
        return self.grouped_by(keys, self.measures(columns), f"{few} {kind} {table} ON {on}", are_few=True)

    def comparison(self) -> str:
        """Two selections of one table, side by side or as sets."""
        source, columns = self.sales()
        key, value = self.dimension(columns).sql, self.number(columns, 1).sql
        wheres = [self.where(columns, (1, 2)) for _ in range(2)]
        if self.chance(0.4):
            member = self.pick("s.customer_id", "s.product_id", "s.url")
            sets = f" {self.pick('UNION', 'INTERSECT', 'EXCEPT', 'UNION ALL')} ".join(
                f"SELECT {member} AS member FROM {source}{where}" for where in wheres
            )
            return f"SELECT count(*), count(member), min(member), max(member) FROM ({sets}) t"
        a, b = (f"SELECT {key} AS k, sum({value}) AS total FROM {source}{where} GROUP BY 1" for where in wheres)
        on = self.pick("a.k = b.k", "a.k IS NOT DISTINCT FROM b.k")
        share = "a.total * 100 / nullif((SELECT sum(total) FROM a), 0)"
        both = f"SELECT a.k, b.k, a.total - b.total, {share} FROM a {self.pick(*KINDS)} b ON {on}"
        return f"WITH a AS ({a}), b AS ({b}) {both}"

    def recursion(self) -> str:
        """What can be reached, and with which properties. It ends, since those have few values."""
        legs = self.columns_of("routes", "l")
        carried = [column.domain for column in self.rng.sample(legs[2:], self.pick(1, 2, 3, 4))]
        names, steps = "".join(f", {domain.name}" for domain in carried), ""
        for domain in carried:
            forms = ["l.{0}", "r.{0}", "coalesce(r.{0}, l.{0})"]
            forms += ["r.{0} AND l.{0}", "r.{0} OR l.{0}"] * (domain.type == pa.bool_())
            steps += ", " + self.pick(*forms).format(domain.name)
        start = f"SELECT target{names} FROM routes l{self.where(legs, (0, 1), f'origin = {self.constant(legs[0])}')}"
        step = f"SELECT l.target{steps} FROM r JOIN routes l ON l.origin = r.place{self.where(legs, (0, 0, 1))}"
        return f"WITH RECURSIVE r(place{names}) AS ({start} UNION {step}) SELECT * FROM r"

    def rare(self) -> str:
        """The costly ones: a sorted export of a million rows, a table of very many files, and large reports."""
        match self.turn % 4:
            case 0:
                source, columns = self.sales("sales_iceberg")
                items, key = named(columns, "id", "url"), self.pick(self.number(columns), self.pick(*columns))
                return self.ordered(f"SELECT {_listed(items)} FROM {source}", [key.sql, "s.id"], limit=False)
            case 1:
                where = self.where(self.columns_of("small_files", "f"), (0, 1), "f.id % 5 > 0")
                return f"SELECT f.part % 4, count(*), sum(f.id) FROM small_files f{where} GROUP BY 1"
        return self.by_product()
