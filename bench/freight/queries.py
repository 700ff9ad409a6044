"""The four classes of query. Each template draws its parameters, in SQL that the peers accept too."""

import datetime
import functools
import itertools
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from .tables import CUSTOMERS, DAYS, DEPOTS, FIRST_DAY, MODES, REGIONS, TODAY

Draw = random.Random


@dataclass(frozen=True)
class Query:
    kind: str  # "dashboard", "adhoc", "long" or "export"
    template: str
    sql: str

    @property
    def reads_live_events(self) -> bool:
        return self.template in ("depot_today", "exceptions_by_mode")


def _days(draw: Draw, column: str, length: int) -> str:
    first = FIRST_DAY + datetime.timedelta(draw.randrange(DAYS - length + 1))
    return f"{column} >= DATE '{first}' AND {column} < DATE '{first + datetime.timedelta(length)}'"


def _customer(draw: Draw) -> int:
    return 1 if draw.random() < 0.1 else draw.randrange(2, CUSTOMERS // 10)


def status_by_day(draw: Draw, days: int = 7) -> str:
    return f"""
        SELECT ship_date, status, count(*) AS shipments, sum(charge) AS revenue
        FROM shipments WHERE {_days(draw, "ship_date", days)} AND weight_kg > {draw.randrange(100)}
        GROUP BY ship_date, status ORDER BY ship_date, status"""


def customer_month(draw: Draw) -> str:
    return f"""
        SELECT status, count(*) AS shipments, sum(charge) AS spend, max(weight_kg) AS heaviest
        FROM shipments WHERE customer_id = {_customer(draw)} AND {_days(draw, "ship_date", 30)} GROUP BY status"""


def top_lanes(draw: Draw, days: int = 7) -> str:
    return f"""
        SELECT origin, destination, count(*) AS shipments, sum(charge) AS revenue
        FROM shipments s JOIN lanes l ON s.lane_id = l.lane_id
        WHERE {_days(draw, "ship_date", days)} AND mode = '{draw.choice(MODES)}'
        GROUP BY origin, destination ORDER BY revenue DESC LIMIT 10"""


def late_by_segment(draw: Draw, days: int = 7) -> str:
    return f"""
        SELECT segment, count(*) AS shipments, sum(CASE WHEN delivered_date > promised_date THEN 1 ELSE 0 END) AS late
        FROM shipments s JOIN customers c ON s.customer_id = c.customer_id
        WHERE {_days(draw, "ship_date", days)} AND region = '{draw.choice(REGIONS)}'
        GROUP BY segment ORDER BY segment"""


def unpaid_invoices(draw: Draw) -> str:
    return f"""
        SELECT invoice_id, issued_date, amount FROM invoices
        WHERE customer_id = {_customer(draw)} AND paid_date IS NULL AND {_days(draw, "issued_date", 30)}
        ORDER BY amount DESC LIMIT 20"""


def depot_today(draw: Draw) -> str:
    return f"""
        SELECT kind, count(*) AS events, avg(delay_minutes) AS delay, avg(temperature) AS temperature
        FROM tracking_events WHERE depot_id = {draw.randrange(DEPOTS)} AND event_date >= DATE '{FIRST_DAY.year}-12-29'
        GROUP BY kind ORDER BY kind"""


def billing_gaps(draw: Draw) -> str:
    return f"""
        SELECT region, count(*) AS shipments, count(invoice_id) AS invoiced, sum(amount - charge) AS surcharge
        FROM shipments s JOIN customers c ON s.customer_id = c.customer_id
            LEFT JOIN invoices i ON s.shipment_id = i.shipment_id
        WHERE {_days(draw, "ship_date", 180)} GROUP BY region ORDER BY region"""


def top_brokers(draw: Draw) -> str:
    return f"""
        SELECT name, count(DISTINCT s.customer_id) AS clients, sum(charge) AS revenue
        FROM shipments s JOIN customers c ON s.broker_id = c.customer_id
        WHERE {_days(draw, "ship_date", 270)} GROUP BY name ORDER BY revenue DESC LIMIT 100"""


def exceptions_by_mode(draw: Draw) -> str:
    return f"""
        SELECT mode, count(*) AS exceptions, avg(delay_minutes) AS delay, count(DISTINCT customer_id) AS customers
        FROM tracking_events e JOIN shipments s ON e.shipment_id = s.shipment_id JOIN lanes l ON s.lane_id = l.lane_id
        WHERE kind = 'exception' AND delay_minutes >= {draw.randrange(30)} GROUP BY mode ORDER BY mode"""


def largest_per_customer(draw: Draw) -> str:
    return f"""
        SELECT place, count(*) AS customers, sum(charge) AS revenue FROM (
            SELECT charge, row_number() OVER (PARTITION BY customer_id ORDER BY charge DESC, shipment_id) AS place
            FROM shipments WHERE {_days(draw, "ship_date", 120)}
        ) ranked WHERE place <= 5 GROUP BY place ORDER BY place"""


def _sealed(text: str, rounds: int) -> str:
    for _ in range(rounds):
        text = f"md5({text})"
    return text


def yearly_audit(draw: Draw, rounds: int) -> str:
    """Joins and shuffles every row. Three steps hash their rows `rounds` times, which sets how long the query runs."""
    return f"""
        WITH journeys AS (
            SELECT shipment_id, count(*) AS events, sum(delay_minutes) AS delay, max(depot_id) AS depot,
                sum(ascii({_sealed("kind || CAST(depot_id * 1000 + delay_minutes AS VARCHAR(20))", rounds)})) AS seal
            FROM tracking_events WHERE event_date < DATE '{TODAY}' GROUP BY shipment_id
        ), billed AS (
            SELECT s.customer_id, lane_id, depot, count(*) AS shipments, sum(coalesce(amount, 0) - charge) AS gap,
                sum(CASE WHEN delay > {draw.randrange(100, 500)} THEN events ELSE 0 END) AS slow_events,
                sum(ascii({_sealed("reference || CAST(seal AS VARCHAR(20))", 3 * rounds)})) AS seal
            FROM shipments s JOIN journeys j ON s.shipment_id = j.shipment_id
                LEFT JOIN invoices i ON s.shipment_id = i.shipment_id
            GROUP BY s.customer_id, lane_id, depot
        ), ranked AS (
            SELECT customer_id, shipments, gap, slow_events,
                ascii({_sealed("CAST(seal * 1000000 + customer_id AS VARCHAR(20))", 3 * rounds)}) AS seal,
                rank() OVER (PARTITION BY lane_id, depot ORDER BY gap) AS place
            FROM billed
        ), accounts AS (
            SELECT customer_id, sum(shipments) AS shipments, sum(gap) AS gap, sum(slow_events) AS slow_events,
                sum(seal) AS seal, sum(CASE WHEN place = 1 THEN 1 ELSE 0 END) AS worst_on_route
            FROM ranked GROUP BY customer_id
        )
        SELECT region, segment, sum(shipments) AS shipments, sum(gap) AS gap, sum(slow_events) AS slow_events,
            sum(seal) AS seal, sum(worst_on_route) AS worst_on_route
        FROM accounts a JOIN customers c ON a.customer_id = c.customer_id
        GROUP BY region, segment ORDER BY region, segment"""


def shipment_extract(draw: Draw) -> str:
    return f"""
        SELECT shipment_id, reference, customer_id, origin, destination, ship_date, delivered_date, charge
        FROM shipments s JOIN lanes l ON s.lane_id = l.lane_id
        WHERE {_days(draw, "ship_date", 14)} ORDER BY reference, shipment_id"""


class Templates:
    """Heavy templates have few variants, because DuckDB must answer each once. No engine may reuse results."""

    def __init__(self, seed: int, rounds: int):
        self._seed = seed

        audit = functools.update_wrapper(functools.partial(yearly_audit, rounds=rounds), yearly_audit)
        dashboards = [status_by_day, customer_month, top_lanes, late_by_segment, unpaid_invoices, depot_today]
        self.by_kind: dict[str, list[Callable[[Draw], str]]] = {
            "dashboard": dashboards,
            "adhoc": [billing_gaps, top_brokers, exceptions_by_mode, largest_per_customer],
            "long": [audit],
            "export": [shipment_extract],
        }
        self._variants = {"dashboard": 10**9, "adhoc": 8, "long": 2, "export": 8}

    def in_turn(self) -> Iterator[Query]:
        """Every template once, over and over."""
        for turn in itertools.count():
            for kind, its in self.by_kind.items():
                yield from (self.query(kind, turn * len(its) + number) for number in range(len(its)))

    def query(self, kind: str, number: int) -> Query:
        """The class's templates take turns."""
        templates = self.by_kind[kind]
        turn, index = divmod(number, len(templates))
        sql = templates[index](Draw(f"{self._seed} {kind} {index} {turn % self._variants[kind]}"))
        return Query(kind, templates[index].__name__, " ".join(sql.split()))
