"""Small tables of awkward data: NULLs everywhere, one hot key, Unicode, uneven files, and no rows at all."""

import datetime
import itertools
import random
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

ROWS = {"big": 500, "medium": 120, "small": 16, "nulls": 6, "single": 1, "vacant": 0}
COLUMNS = {"id": "int", "k": "int", "i": "int", "d": "decimal", "f": "float", "s": "text", "t": "date", "b": "bool"}
SCHEMA = pa.schema(
    [
        pa.field("id", pa.int64(), nullable=False),
        ("k", pa.int64()),
        ("i", pa.int32()),
        ("d", pa.decimal128(12, 2)),
        ("f", pa.float64()),
        ("s", pa.string()),
        ("t", pa.date32()),
        ("b", pa.bool_()),
    ]
)
# Arrow keeps a string of up to 12 bytes inside its view, so some of these share that much and then differ.
WORDS = [
    "",
    " ",
    "a",
    "A",
    "ab",
    "a%",
    "é",
    "e\u0301",
    "Zürich",
    "東京",
    "🚚",
    "twelve bytes",
    "twelve bytes!",
    "twelve bytes?",
]
FIRST_DAY = datetime.date(2023, 12, 20)
HOT_KEY = 7


def write_tables(folder: Path, seed: int) -> Path:
    rng = random.Random(seed)
    for name, count in ROWS.items():
        null_share = 0.9 if name == "nulls" else 0.15
        table = pa.Table.from_pylist([_row(rng, number, null_share) for number in range(count)], SCHEMA)
        cuts = sorted(rng.randint(0, count) for _ in range(4))
        (folder / name).mkdir(parents=True)
        for part, (start, stop) in enumerate(itertools.pairwise([0, *cuts, count])):
            pq.write_table(table[start:stop], folder / name / f"{part}.parquet", row_group_size=64)
    return folder


def _row(rng: random.Random, number: int, null_share: float) -> dict:
    values = {
        "k": HOT_KEY if rng.random() < 0.3 else rng.randint(0, 40),
        "i": rng.randint(-9, 9),
        "d": Decimal(rng.randint(-400, 400) * rng.choice([1, 25])) / 100,
        # Quarters add up exactly in any order.
        "f": rng.randint(-40, 40) / 4,
        "s": rng.choice(WORDS),
        "t": FIRST_DAY + datetime.timedelta(days=rng.randint(0, 90)),
        "b": rng.random() < 0.5,
    }
    return {"id": number} | {name: None if rng.random() < null_share else value for name, value in values.items()}
