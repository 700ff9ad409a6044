"""Tables large enough to leave the first batch, block and hash table behind, with values at the edges of their types.

Scans, shuffles, groups and runtime filters all pack values into as few bytes as their range allows. So each column
draws its type, its range and its order anew for each seed, with ranges that just fit a width or just do not.
"""

import itertools
import random
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

ROWS = {"facts": 300_000, "things": 20_000, "kinds": 300}
COUNTS = [1, 2, 7, 7, 40, 40, 255, 256, 257, 3_000, 20_000, 20_000, 65_535, 65_536, 65_537, 250_000]
STEPS = [1, 1, 1, 3, 2**16, 2**32, 2**64]
DAYS = (-700_000, 2_900_000)
# Each type with the least and the greatest whole number that its values are made from.
RANGES = {
    pa.int8(): (-(2**7), 2**7 - 1),
    pa.int16(): (-(2**15), 2**15 - 1),
    pa.int32(): (-(2**31), 2**31 - 1),
    pa.int64(): (-(2**63), 2**63 - 1),
    pa.uint8(): (0, 2**8 - 1),
    pa.uint32(): (0, 2**32 - 1),
    pa.uint64(): (0, 2**64 - 1),
    pa.decimal128(9, 2): (1 - 10**9, 10**9 - 1),
    pa.decimal128(18, 4): (1 - 10**18, 10**18 - 1),
    pa.decimal128(28, 6): (1 - 10**28, 10**28 - 1),
    pa.date32(): DAYS,
    pa.timestamp("us"): (DAYS[0] * 86_400 * 10**6, DAYS[1] * 86_400 * 10**6),
    pa.bool_(): (0, 1),
    pa.float32(): (-(2**20), 2**20),
    pa.float64(): (-(2**30), 2**30),
    pa.string(): (0, 10**9),
    pa.binary(): (0, 10**9),
}
COMMON_TYPES = [pa.int32(), pa.int64(), pa.int64(), pa.string(), pa.string(), pa.string()]
ODD_FLOATS = [0.0, -0.0, float("nan"), float("inf"), float("-inf")]


@dataclass(frozen=True)
class Domain:
    """What the column of this name may hold, in any of the tables."""

    name: str
    values: pa.Array
    rises: bool = False
    """Whether every table lies roughly in its order, so that it can be joined and grouped without a shuffle."""

    @property
    def type(self) -> pa.DataType:
        return self.values.type


def write_large_tables(folder: Path, seed: int) -> list[Domain]:
    rng = random.Random(seed)
    domains = [Domain(f"c{n}", random_values(rng, type)) for n, type in enumerate([*RANGES, *COMMON_TYPES])]
    id_type = rng.choice([pa.int32(), pa.int64(), pa.date32()])
    domains.append(Domain("id", random_values(rng, id_type, counts=[20_000, 250_000]), rises=True))
    for name, rows in ROWS.items():
        table = pa.table({domain.name: random_column(rng, domain, rows) for domain in domains})
        cuts = sorted(rng.randint(0, rows) for _ in range(3))
        (folder / name).mkdir(parents=True)
        for part, (start, stop) in enumerate(itertools.pairwise([0, *cuts, rows])):
            pq.write_table(
                table[start:stop],
                folder / name / f"{part}.parquet",
                row_group_size=rows // rng.choice([40, 40, 25, 4]),
                use_dictionary=rng.random() < 0.7,
                store_decimal_as_integer=rng.random() < 0.5,
            )
    return domains


def random_values(rng: random.Random, type: pa.DataType, counts: list[int] = COUNTS) -> pa.Array:
    least, greatest = RANGES[type]
    count = min(rng.choice(counts), greatest - least + 1)
    step = min(rng.choice(STEPS), (greatest - least) // max(count - 1, 1))
    span = step * (count - 1)
    first = min(max(rng.choice([least, greatest, 0, -span // 2]), least), greatest - span)
    numbers = range(first, first + span + 1, step)
    if pa.types.is_decimal(type):
        return pa.array([Decimal(number).scaleb(-type.scale) for number in numbers], type)
    if pa.types.is_floating(type):
        # Quarters add up exactly in any order.
        return pa.array([number / 4 for number in numbers] + ODD_FLOATS * (rng.random() < 0.6), type)
    if type in (pa.string(), pa.binary()):
        prefix = rng.choice(["", "a", "elevenbytes", "x" * 130])
        return pa.array([f"{prefix}{number}" for number in numbers]).cast(type)
    return pa.array(map(bool, numbers) if type == pa.bool_() else numbers, type)


def random_column(rng: random.Random, domain: Domain, rows: int) -> pa.Array:
    values, draws = domain.values, np.random.default_rng(rng.getrandbits(32))
    picks = draws.integers(len(values), size=rows)
    picks[:2] = 0, len(values) - 1
    match "rising" if domain.rises else rng.choice(["scattered", "scattered", "sorted", "runs"]):
        case "rising":
            picks = (np.sort(picks) + draws.integers(rng.choice([1, 100]), size=rows)).clip(max=len(values) - 1)
        case "sorted":
            picks.sort()
        case "runs":
            picks = picks.repeat(5)[:rows]
    is_null = draws.random(rows) < rng.choice([0, 0, 0.001] if domain.rises else [0, 0, 0.001, 0.1, 0.6])
    if rng.random() < 0.15 and not domain.rises:
        is_null[: rows // 3] = True
    return values.take(pa.array(picks, mask=is_null))
