"""Queries over many copies of the freight tables, whose answers follow from DuckDB's over one copy.

The store shows each table T again as few_T, mid_T and big_T, with its files below `copy=N/`. In an answer, a column
`k_*` grows with the number of copies, a column `w_*` with the sum of their numbers, and the others stay as they are.
"""

import datetime
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

# {S} and {I} open subqueries of the shipments and the invoices, whose `id` differs between copies.
TEMPLATES = {
    "status": """SELECT ship_date, status, count(*) k_n, sum(charge) k_revenue, sum(copy) w_n
        FROM {S} AND {week}) s GROUP BY 1, 2""",
    "customer": """SELECT status, count(*) k_n, sum(charge * copy) w_spend, max(weight_kg) heaviest
        FROM {S} AND {month} AND customer_id = {customer}) s GROUP BY 1""",
    "lanes": """SELECT origin, destination, count(*) k_n, sum(charge) k_revenue
        FROM {S} AND {week}) s JOIN lanes l ON s.lane_id = l.lane_id
        WHERE mode = 'rail' GROUP BY 1, 2 ORDER BY 4 DESC, 1, 2 LIMIT 10""",
    "late": """SELECT segment, count(*) k_n, sum(CASE WHEN delivered_date > promised_date THEN 1 ELSE 0 END) k_late
        FROM {S} AND {week}) s JOIN customers c ON s.customer_id = c.customer_id WHERE region = 'Alps' GROUP BY 1""",
    "gaps": """SELECT region, count(*) k_n, count(amount) k_invoiced, sum((amount - charge) * s.copy) w_surcharge
        FROM {S} AND {half}) s JOIN customers c ON s.customer_id = c.customer_id LEFT JOIN {I}) i ON s.id = i.id
        GROUP BY 1""",
    "brokers": """SELECT name, count(DISTINCT s.customer_id) clients, sum(charge) k_revenue, sum(copy) w_n
        FROM {S} AND {half}) s JOIN customers c ON s.broker_id = c.customer_id
        GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 20""",
    "largest": """SELECT place, count(*) k_n, sum(charge * copy) w_revenue FROM (
            SELECT charge, copy,
                row_number() OVER (PARTITION BY copy, customer_id ORDER BY charge DESC, shipment_id) place
            FROM {S} AND {half}) s) r
        WHERE place <= 5 GROUP BY 1""",
    "totals": """SELECT status, count(*) k_n, sum(charge * copy) w_revenue, max(reference) newest
        FROM {S} AND weight_kg > {variant}) s GROUP BY 1""",
    "broadcast": """SELECT segment, count(*) k_n, max(name) newest, sum(credit_limit * copy) w_credit
        FROM {S} AND lane_id BETWEEN 4400 + {variant} AND 4900 + {variant}) s
        JOIN customers c ON s.customer_id = c.customer_id GROUP BY 1""",
    "shuffle": """WITH billed AS (
            SELECT s.copy, customer_id, lane_id, count(*) n, sum(coalesce(amount, 0) - charge) gap,
                max(reference) newest
            FROM {S} AND weight_kg > {variant}) s LEFT JOIN {I} AND shipment_id IS NOT NULL) i ON s.id = i.id
            GROUP BY 1, 2, 3),
        ranked AS (SELECT *, rank() OVER (PARTITION BY copy, lane_id ORDER BY gap) place FROM billed)
        SELECT lane_id % 10 lanes, sum(n) k_n, sum(gap * copy) w_gap, max(newest) newest,
            sum(CASE WHEN place = 1 THEN 1 ELSE 0 END) k_worst
        FROM ranked GROUP BY 1""",
}
TILES = ("status", "customer", "lanes", "late")
AD_HOC = ("gaps", "brokers", "largest", "totals")
# The copies in few_T and mid_T.
FEW, MID = 2, 64


@dataclass(frozen=True)
class Query:
    template: str
    # It chooses the dates, the customer and the least weight.
    variant: int
    size: str
    first_copy: int
    copies: int
    # The first column of the answer. It differs between queries, so that no whole result is reused.
    tag: int = 0

    @property
    def sql(self) -> str:
        day = datetime.date(2026, 1, 1) + datetime.timedelta(self.variant % 40 * 8)

        def days(count: int) -> str:
            return f"ship_date >= DATE '{day}' AND ship_date < DATE '{day + datetime.timedelta(count)}'"

        def rows(columns: str, table: str) -> str:
            within = f"copy BETWEEN {self.first_copy} AND {self.first_copy + self.copies - 1}"
            return f"(SELECT {columns}, shipment_id + copy * 4294967296 id FROM {self.size}_{table} WHERE {within}"

        text = TEMPLATES[self.template].format(
            S=rows("*", "shipments"),
            I=rows("amount", "invoices"),
            variant=self.variant,
            customer=1 if self.variant % 10 == 0 else 2 + self.variant,
            week=days(7),
            month=days(30),
            half=days(180),
        )
        return " ".join(f"SELECT {self.tag} tag, * FROM ({text}) q".split())

    @property
    def over_one_copy(self) -> "Query":
        return Query(self.template, self.variant, "one", 1, 1)

    def scale(self, names: Sequence[str], row: Sequence[Any]) -> list[Any]:
        """Makes a row of this query's answer from one of `over_one_copy`'s."""
        factors = {"k_": self.copies, "w_": sum(range(self.first_copy, self.first_copy + self.copies))}
        pairs = zip(names[1:], row[1:], strict=True)
        return [
            self.tag,
            *(value and value * factors[name[:2]] if name[:2] in factors else value for name, value in pairs),
        ]
