"""The rows of every table, as a function of the seed. The writer and the oracle each make their own copy."""

import functools
import io
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

PORTS = 40
CUSTOMERS = 8_000
SHIPMENTS = 120_000
LEGS = 300_000
STOPS = 200_000
PARCELS = 80_000
BATCH_ROWS = 2_000
# Batches are the unit in which the tables that change do so.
BATCHES = 64
FILES = {"ports": 1, "customers": 4, "shipments": 12, "legs": 12, "stops": 8, "parcels": 4}
# How a table's files are written, where that is not the default.
LAYOUTS = {
    "parcels": {
        "write_page_index": True,
        "max_rows_per_page": 250,
        "use_dictionary": False,
        "bloom_filter_options": {"barcode": {"ndv": 5_000, "fpp": 0.05}},
    }
}
STATES = ["booked", "afloat", "held", "landed", "délivré"]


@functools.cache
def fixed(seed: int) -> dict[str, pa.Table]:
    draw = np.random.default_rng(seed)
    return {
        "ports": pa.table({"id": np.arange(PORTS), "name": [f"port {n:02}" for n in range(PORTS)]}),
        "customers": pa.table(
            {
                "id": np.arange(CUSTOMERS),
                "name": [f"firm {n:x}" for n in draw.permutation(CUSTOMERS)],
                "tier": draw.integers(0, 7, CUSTOMERS),
            }
        ),
        "shipments": pa.table(
            {
                # Shuffled, so that a filter on it leaves some rows in every file.
                "id": draw.permutation(SHIPMENTS),
                # Skewed, and sometimes unknown.
                "customer": pa.array(
                    (draw.random(SHIPMENTS) ** 2 * CUSTOMERS).astype("int64"), mask=draw.random(SHIPMENTS) < 0.02
                ),
                "port": draw.integers(0, PORTS, SHIPMENTS),
                "state": draw.choice(STATES, SHIPMENTS),
                "sailed": pa.array(draw.integers(19_000, 19_400, SHIPMENTS, dtype="int32")).cast(pa.date32()),
                "price": pa.array(
                    [Decimal(int(cents)).scaleb(-2) for cents in draw.integers(-999, 999_999, SHIPMENTS)],
                    pa.decimal128(12, 2),
                ),
                "tonnes": draw.random(SHIPMENTS),
            }
        ),
        "legs": pa.table(
            {
                "id": np.arange(LEGS),
                "shipment": draw.integers(0, SHIPMENTS, LEGS),
                "vessel": draw.integers(0, 3_000, LEGS),
                "miles": draw.integers(1, 9_000, LEGS),
            }
        ),
        # In the order of legs, with some keys on both sides of the border between two files.
        "stops": pa.table(
            {"leg": np.sort(draw.integers(0, LEGS // 3, STOPS)) * 3, "hours": draw.integers(0, 99, STOPS)}
        ),
        # Page indexes can find an id, and only Bloom filters a barcode. A note is wide, so it pays to read it last.
        "parcels": pa.table(
            {
                "id": np.arange(PARCELS),
                "barcode": np.arange(PARCELS) * 7919 % 1_000_003,
                "grams": pa.array(draw.integers(1, 30_000, PARCELS), mask=draw.random(PARCELS) < 0.1),
                "note": [draw.bytes(length).hex() for length in draw.integers(0, 60, PARCELS)],
            }
        ),
    }


def batch(seed: int, number: int) -> pa.Table:
    """Every batch has the same ids, so that a join of a table with itself shows any mix of two versions."""
    draw = np.random.default_rng([seed, number])
    return pa.table(
        {
            "batch": np.full(BATCH_ROWS, number),
            "id": np.arange(BATCH_ROWS),
            "customer": draw.integers(0, CUSTOMERS, BATCH_ROWS),
            "amount": draw.integers(0, 1 << 40, BATCH_ROWS),
        }
    )


def parquet(table: pa.Table, **options) -> bytes:
    sink = io.BytesIO()
    pq.write_table(table, sink, **options)
    return sink.getvalue()
