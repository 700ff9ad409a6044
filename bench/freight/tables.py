"""Seeded tables. Scale 1 is 10 million shipments in 0.7 GB.

They are awkward on purpose: one customer has a quarter of the shipments, join keys are often NULL, and the largest
file of a table is many times its smallest. Rows lie in order of time, as they would have arrived.

In the layout "ordered", that is the order of the shipments' ids too, so joins by them need no shuffle. In "lake", the
ids are in no order, and row groups have a million rows.
"""

import datetime
import itertools
import os
import random
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

from harness.paths import DATA, build_once

FIRST_DAY = datetime.date(2026, 1, 1)
DAYS = 365
# Events that are appended during a run have this date, and all others an earlier one.
TODAY = datetime.date(2027, 2, 1)
CUSTOMERS = 200_000
LANES = 5_000
DEPOTS = 400
REGIONS = ["Nordics", "Iberia", "Benelux", "Balkans", "Alps", "Baltics", "Isles", "Île-de-France"]
MODES = ["road", "rail", "sea", "air"]
# By layout. An id is its row's number times an odd factor, modulo a power of two, so no two are equal.
ID_FACTORS = {"ordered": 1, "lake": 2_654_435_761}
ROW_GROUP_ROWS = {"ordered": 122_880, "lake": 1_000_000}

# Every value is a function of its row's number, so a file is the same whichever machine or thread writes it.
_MACROS = """
    CREATE MACRO chance(n, salt) AS (hash(n * 64 + salt + {seed}::BIGINT * (1::BIGINT << 44)) >> 11) / 2.0 ** 53;
    CREATE MACRO below(n, salt, bound) AS floor(chance(n, salt) * bound)::INTEGER;
    CREATE MACRO one_of(n, salt, choices) AS choices[1 + below(n, salt, len(choices))];
    CREATE MACRO shipment(n) AS n * {id_factor} % (1::BIGINT << 32);
    CREATE MACRO customer(n) AS if(chance(n, 1) < 0.25, 1, 2 + floor(chance(n, 2) ** 2 * ({customers} - 1)))::INTEGER;
    CREATE MACRO shipped(n) AS DATE '{first_day}' + (n * {days} // {shipments})::INTEGER;
    CREATE MACRO charge(n) AS ((2000 + floor(chance(n, 3) ** 3 * 900000))::BIGINT * 0.01)::DECIMAL(12, 2);
"""
_CUSTOMERS = f"""
    SELECT n::INTEGER AS customer_id, 'Customer ' || upper(left(md5(n::VARCHAR), 10)) AS name,
        one_of(n, 4, ['retail', 'industry', 'food', 'health', 'energy']) AS segment, one_of(n, 5, {REGIONS}) AS region,
        (below(n, 6, 500) * 1000)::DECIMAL(12, 2) AS credit_limit
    FROM range(1, {CUSTOMERS} + 1) t(n)
"""
_LANES = f"""
    SELECT n::INTEGER AS lane_id, one_of(n, 7, {REGIONS}) AS origin, one_of(n, 8, {REGIONS}) AS destination,
        one_of(n, 9, {MODES}) AS mode, 40 + below(n, 10, 3000) AS distance_km
    FROM range(1, {LANES} + 1) t(n)
"""
SHIPMENTS = f"""
    SELECT shipment(n) AS shipment_id, customer(n) AS customer_id,
        1 + floor(chance(n, 11) ** 3 * {LANES})::INTEGER AS lane_id,
        if(chance(n, 12) < 0.6, NULL, 1 + below(n, 13, {CUSTOMERS})) AS broker_id,
        shipped(n) AS ship_date, shipped(n) + 4 + below(n, 14, 5) AS promised_date,
        if(chance(n, 15) < 0.08, NULL, shipped(n) + 1 + below(n, 16, 9)) AS delivered_date,
        CASE WHEN chance(n, 15) < 0.01 THEN 'lost' WHEN chance(n, 15) < 0.08 THEN 'in transit' ELSE 'delivered' END
            AS status,
        1 + floor(chance(n, 17) ** 4 * 24000)::INTEGER AS weight_kg, charge(n) AS charge,
        'LF-' || upper(hex(hash(n) >> 20)) AS reference
    FROM range($start, $stop) t(n)
"""
_INVOICES = """
    SELECT n AS invoice_id, if(chance(n, 18) < 0.3, NULL, shipment(n)) AS shipment_id, customer(n) AS customer_id,
        shipped(n) + 10 AS issued_date, if(chance(n, 19) < 0.15, NULL, shipped(n) + 10 + below(n, 20, 60)) AS paid_date,
        (charge(n) + if(chance(n, 21) < 0.1, below(n, 22, 200), 0))::DECIMAL(12, 2) AS amount
    FROM range($start, $stop) t(n) WHERE chance(n, 23) < 0.8
"""
_EVENTS = f"""
    SELECT if(chance(n, 24) < 0.05, NULL, shipment(n // 4)) AS shipment_id, {{day}} AS event_date,
        {{day}}::TIMESTAMP + to_minutes(below(n, 25, 1440)) AS event_time,
        if(chance(n, 26) < 0.03, 'exception', ['pickup', 'hub', 'customs', 'dropoff'][1 + n % 4]) AS kind,
        below(n, 27, {DEPOTS}) AS depot_id, floor(chance(n, 28) ** 6 * 600)::INTEGER AS delay_minutes,
        if(chance(n, 29) < 0.9, NULL, below(n, 30, 300) / 10 - 5) AS temperature
    FROM range($start * 4, $stop * 4) t(n)
"""


def shipment_count(scale: float) -> int:
    return round(scale * 10_000_000)


def tables(scale: float, seed: int, layout: str = "ordered") -> Path:
    name = f"freight-{scale:g}-seed{seed}" + ("" if layout == "ordered" else f"-{layout}")
    return build_once(DATA / name, lambda folder: write_tables(folder, scale, seed, layout=layout))


def write_tables(folder: Path, scale: float, seed: int, without: Collection[str] = (), layout: str = "ordered") -> None:
    db = connect(scale, seed, layout)
    files = [("customers", 0, _CUSTOMERS, {}), ("lanes", 0, _LANES, {})]
    events = _EVENTS.format(day="(shipped(n // 4) + (n % 4)::INTEGER * 2)")
    for table, sql in {"shipments": SHIPMENTS, "invoices": _INVOICES, "tracking_events": events}.items():
        for number, (start, stop) in enumerate(_uneven_ranges(scale, random.Random(f"{seed} {table}"))):
            files.append((table, number, sql, {"start": start, "stop": stop}))
    files = [file for file in files if file[0] not in without]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        jobs = [pool.submit(write, db, sql, rows, folder / t / f"{n:05}.parquet", layout) for t, n, sql, rows in files]
    for job in jobs:
        job.result()


def live_events(scale: float, seed: int, count: int, layout: str = "ordered") -> list[Path]:
    """Small files for another writer to add to tracking_events, one after another."""

    def build(folder: Path) -> None:
        db, sql = connect(scale, seed, layout), _EVENTS.format(day=f"DATE '{TODAY}'")
        for n in range(count):
            write(db, sql, {"start": n * 500, "stop": (n + 1) * 500}, folder / f"live-{n:05}.parquet")

    return sorted(build_once(DATA / f"freight-live-{count}-seed{seed}-{layout}", build).iterdir())


def connect(scale: float, seed: int, layout: str = "ordered") -> duckdb.DuckDBPyConnection:
    db = duckdb.connect(config={"threads": 1})
    sizes = {"customers": CUSTOMERS, "first_day": FIRST_DAY, "days": DAYS, "shipments": shipment_count(scale)}
    db.execute(_MACROS.format(seed=seed, id_factor=ID_FACTORS[layout], **sizes))
    return db


def write(db: duckdb.DuckDBPyConnection, sql: str, parameters: dict, file: Path, layout: str = "ordered") -> None:
    file.parent.mkdir(exist_ok=True)
    with db.cursor() as cursor:
        cursor.execute(
            f"COPY ({sql}) TO '{file}' (FORMAT parquet, ROW_GROUP_SIZE {ROW_GROUP_ROWS[layout]})", parameters
        )


def _uneven_ranges(scale: float, chance: random.Random) -> list[tuple[int, int]]:
    weights = [min(chance.lognormvariate(0, 1), 5) for _ in range(max(round(24 * scale), 12))]
    cuts = [round(total / sum(weights) * shipment_count(scale)) for total in itertools.accumulate([0, *weights])]
    return list(itertools.pairwise(cuts))
