"""Tables with a random history, the rows that they must hold, and queries that tempt a scan to skip the wrong ones."""

import datetime as dt
import itertools
import random
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Any
from urllib.parse import quote

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg import transforms, types
from pyiceberg.catalog import Catalog
from pyiceberg.manifest import DataFile

from ..answers import nans
from .iceberg import NAMESPACE, append_files, delete_equal, delete_positions

Row = dict[str, Any]

TIMES = [
    dt.datetime(*start) + dt.timedelta(microseconds=step)
    for start in [(1968, 12, 31, 23), (1969, 12, 1), (1969, 12, 31), (1970, 1, 1), (1970, 1, 1, 1), (2024, 3, 1)]
    for step in (-1, 0, 1)
] + [dt.datetime(1600, 2, 29), dt.datetime(9999, 12, 31)]
TEXTS = [
    "",
    " ",
    "a",
    "a%",
    "a_",
    "a\\",
    "ab",
    "abc",
    "ab\U0010ffff",
    "ab\ud7ffz",
    "b",
    "B",
    "NULL",
    "é",
    "é/=",
    "\uffff",
]
TEXTS += ["😀", "x" * 16, "x" * 16 + "a", "x" * 70 + "b", "x" * 15 + "\U0010ffffz"]
NUMBERS = [-1000, -129, -11, -10, -9, -1, 0, 1, 2, 9, 10, 11, 127, 128, 1000]
BUCKETS = [transforms.BucketTransform(2), transforms.BucketTransform(7)]
CUTS = [transforms.TruncateTransform(width) for width in (1, 2, 3, 10)]
PERIODS = [transforms.YearTransform(), transforms.MonthTransform(), transforms.DayTransform()]
HOURS = [*PERIODS, transforms.HourTransform()]


@dataclass(frozen=True)
class Kind:
    type: pa.DataType
    sql: str
    # In order, and close to the edges of partitions and of shortened bounds.
    values: list
    transforms: list
    casts: list[str]
    # A type that it may have had earlier.
    narrow: pa.DataType | None = None


WHOLE = ["bigint", "double", "boolean", "decimal(30, 2)", "varchar"]
MOMENTS = ["date", "timestamp(6)"]
KINDS = {
    "i": Kind(pa.int32(), "int", [-(2**31) + 20, *NUMBERS, 2**31 - 1], BUCKETS + CUTS, WHOLE),
    "n": Kind(pa.int64(), "bigint", NUMBERS, BUCKETS + CUTS, WHOLE, pa.int32()),
    "m": Kind(
        pa.decimal128(20, 2),
        "decimal(20, 2)",
        [Decimal(number).scaleb(-2) for number in NUMBERS],
        BUCKETS + CUTS,
        ["decimal(30, 4)", "double"],
        pa.decimal128(6, 2),
    ),
    "f": Kind(pa.float64(), "double", [*map(float, ["-inf", -1.5, "-0", 0, 2, "inf", "nan"])], [], [], pa.float32()),
    "b": Kind(pa.bool_(), "boolean", [False, True], [], ["int"]),
    "s": Kind(pa.string(), "varchar", sorted(TEXTS), BUCKETS + CUTS, []),
    "d": Kind(pa.date32(), "date", sorted({time.date() for time in TIMES}), BUCKETS + PERIODS, MOMENTS),
    "t": Kind(pa.timestamp("us"), "timestamp(6)", sorted(TIMES), BUCKETS + HOURS, MOMENTS),
}
SCHEMA = pa.schema({"id": pa.int64()} | {name: kind.type for name, kind in KINDS.items()})
# A history may reorder them.
COLUMNS = ", ".join(SCHEMA.names)


def _rows(rng: random.Random, ids: itertools.count, count: int) -> list[Row]:
    """Each column keeps to a few neighbouring values, so that bounds are tight enough to prune by."""
    choices = {}
    for name, kind in KINDS.items():
        start = rng.randrange(len(kind.values))
        near = kind.values[start : start + rng.choice([1, 2, 3, 8])]
        choices[name] = rng.choice([near, near, near, [*near, None], [*near, None], [None]])
    return [{"id": next(ids)} | {name: rng.choice(near) for name, near in choices.items()} for _ in range(count)]


def write_folder(folder: Path, seed: int) -> pa.Table:
    """Files that differ in their columns, types and encodings, in Hive's folders or not. Returns all their rows."""
    rng, ids, everything = random.Random(seed), itertools.count(), []
    keys = rng.sample(["n", "d", "s"], rng.choice([0, 0, 1, 2]))
    for number in range(12):
        # The first file gives every column its type.
        rows, is_first = _rows(rng, ids, rng.randint(1, 12)), number == 0
        absent = [] if is_first else rng.sample(list(KINDS), rng.choice([0, 0, 2]))
        partition = {key: rng.choice(KINDS[key].values + ([] if is_first else [None])) for key in keys}
        rows = [row | dict.fromkeys(absent) | partition for row in rows]
        fields = [field for field in SCHEMA if field.name not in absent + keys]
        if not is_first:
            fields = [_disguised(rng, field) for field in rng.sample(fields, len(fields))]
        names = [
            f"{key}={'__HIVE_DEFAULT_PARTITION__' if v is None else quote(str(v), '')}" for key, v in partition.items()
        ]
        file = folder.joinpath(*names, f"{number}.parquet")
        file.parent.mkdir(parents=True, exist_ok=True)
        options = ["write_statistics", "use_dictionary", "store_decimal_as_integer", "store_schema"]
        pq.write_table(
            pa.Table.from_pylist(rows, pa.schema(fields)),
            file,
            row_group_size=rng.choice([1, 4, 100]),
            use_deprecated_int96_timestamps=rng.random() < 0.2,
            data_page_version=rng.choice(["1.0", "2.0"]),
            **_indexes(random.Random(f"{seed} {number}"), fields),
            **{option: rng.random() < 0.75 for option in options},
        )
        everything += rows
    return pa.Table.from_pylist(everything, SCHEMA)


def _indexes(rng: random.Random, fields: list[pa.Field]) -> dict:
    filtered = [field.name for field in fields if field.name in ("id", "n", "s") and rng.random() < 0.7]
    return {
        "write_page_index": rng.random() < 0.8,
        "write_page_checksum": rng.random() < 0.5,
        "max_rows_per_page": rng.choice([1, 2, 3]),
        "bloom_filter_options": {name: {"ndv": 4, "fpp": 0.1} for name in filtered},
    }


def _disguised(rng: random.Random, field: pa.Field) -> pa.Field:
    others = {"s": [pa.large_string(), pa.dictionary(pa.int8(), pa.string())], "d": [pa.date64()], "n": [pa.int16()]}
    narrow = field.name in KINDS and KINDS[field.name].narrow
    return field.with_type(rng.choice([field.type, narrow or field.type, *others.get(field.name, [])]))


class IcebergHistory:
    """Makes random commits to a new table, and works out for itself what each does to the rows."""

    def __init__(self, catalog: Catalog, name: str, seed: int):
        self.rng, self.ids, self.names = random.Random(seed), itertools.count(), itertools.count()
        narrow = pa.schema({"id": pa.int64()} | {name: kind.narrow or kind.type for name, kind in KINDS.items()})
        properties = {"format-version": self.rng.choice("122")}
        self.table = catalog.create_table(f"{NAMESPACE}.{name}", narrow, properties=properties)
        # The rows of each file by position, with None for a deleted one.
        self.files: list[tuple[DataFile, list[Row | None]]] = []

    def write(self) -> pa.Table:
        """Returns the live rows."""
        changes: list[Callable[[], None]] = [self.repartition, self.promote, self.replace_column, self.swap_names]
        deletes = [self.delete_positions, self.delete_equal]
        self.repartition()
        self.append()
        for step in self.rng.choices([self.append] * 4 + changes + deletes * 2, k=10):
            step()
        return pa.Table.from_pylist(self._live(), SCHEMA)

    def append(self) -> None:
        groups = defaultdict(list)
        for row in _rows(self.rng, self.ids, 8) + _rows(self.rng, self.ids, 8):
            groups[self._partition(row), row["id"] // 8].append(row)
        parts = [(partition, rows) for (partition, _), rows in groups.items()]
        metrics = self.rng.choice(["none", "counts", "truncate(2)", "truncate(16)", "full"])
        self.files += zip(append_files(self.table, parts, metrics), groups.values(), strict=True)

    def repartition(self) -> None:
        with self.table.update_spec() as spec:
            for field in self.table.spec().fields:
                if field.transform != transforms.VoidTransform():
                    spec.remove_field(field.name)
        with self.table.update_spec() as spec:
            for name in self.rng.sample(sorted(KINDS.keys() - {"f"}), self.rng.choice([0, 1, 1, 2, 2])):
                transform = self.rng.choice([transforms.IdentityTransform(), *KINDS[name].transforms])
                spec.add_field(name, transform, f"part{next(self.names)}")

    def promote(self) -> None:
        wider = {"n": types.LongType(), "f": types.DoubleType(), "m": types.DecimalType(20, 2)}
        with self.table.update_schema() as schema:
            for name in self.rng.sample(list(wider), 2):
                schema.update_column(name, wider[name])

    def replace_column(self) -> None:
        """Drops one and adds another of the same name, which is NULL in the rows so far."""
        sources = {field.source_id for spec in self.table.specs().values() for field in spec.fields}
        free = [field for field in self.table.schema().fields if field.field_id not in sources and field.name != "id"]
        field = self.rng.choice(free)
        self.table.update_schema().delete_column(field.name).commit()
        self.table.update_schema().add_column(field.name, field.field_type).commit()
        for row in self._live():
            row[field.name] = None

    def swap_names(self) -> None:
        """Only while the two columns have one type, and hold values that fit either."""
        if self.table.schema().find_type("n") != types.IntegerType():
            return
        if any(row["i"] not in [*NUMBERS, None] for row in self._live()):
            return
        for old, new in [("i", "spare"), ("n", "i"), ("spare", "n")]:
            self.table.update_schema().rename_column(old, new).commit()
        for row in self._live():
            row["i"], row["n"] = row["n"], row["i"]

    def delete_positions(self) -> None:
        self._allow_deletes()
        file, rows = self.rng.choice(self.files)
        positions = self.rng.sample(range(len(rows)), self.rng.randint(1, (len(rows) + 1) // 2))
        bounds = {2147483546: file.file_path.encode()} if self.rng.random() < 0.5 else {}
        delete_positions(self.table, file, positions, lower_bounds=bounds, upper_bounds=bounds)
        for position in positions:
            rows[position] = None

    def delete_equal(self) -> None:
        self._allow_deletes()
        names = self.rng.sample(sorted(set(SCHEMA.names) - {"f"}), self.rng.choice([1, 2, 3]))
        spec, victims = self.table.spec(), self.rng.sample(self._live(), min(2, len(self._live())))
        if not victims:
            return
        keys, partition = [[row[name] for name in names] for row in victims], self._partition(victims[0])
        delete_equal(self.table, {name: [row[name] for row in victims] for name in names}, partition)
        is_global = all(field.transform == transforms.VoidTransform() for field in spec.fields)
        for file, rows in self.files:
            if is_global or (file.spec_id == spec.spec_id and tuple(file.partition) == partition):
                rows[:] = [None if row and [row[name] for name in names] in keys else row for row in rows]

    def _allow_deletes(self) -> None:
        if self.table.format_version == 1:
            self.table.transaction().upgrade_table_version(2).commit_transaction()

    def _live(self) -> list[Row]:
        return [row for _, rows in self.files for row in rows if row]

    def _partition(self, row: Row) -> tuple:
        def value(field) -> Any:
            source = self.table.schema().find_field(field.source_id)
            return field.transform.transform(source.field_type)(_stored(row[source.name]))

        return tuple(map(value, self.table.spec().fields))


def _stored(value: Any) -> Any:
    """Iceberg counts microseconds and days from 1970."""
    if isinstance(value, dt.datetime):
        return (value - dt.datetime(1970, 1, 1)) // dt.timedelta(microseconds=1)
    return (value - dt.date(1970, 1, 1)).days if isinstance(value, dt.date) else value


def _literal(rng: random.Random, name: str) -> str:
    kind = KINDS[name]
    if rng.random() < 0.03:
        return "NULL"
    value = rng.choice(kind.values)
    return nans.literal(value) if name == "f" else f"CAST('{value}' AS {kind.sql})"


def _comparison(rng: random.Random) -> str:
    name = rng.choice(list(KINDS))
    cast = rng.choice(KINDS[name].casts) if KINDS[name].casts and rng.random() < 0.25 else None
    form = f"CAST({{}} AS {cast})" if cast else "{}"
    if name in "in" and rng.random() < 0.15:
        form = rng.choice(["TRY_CAST({} AS tinyint)", f"-CAST({{}} AS {rng.choice(['bigint', 'double'])})"])
    column, no = form.format(name), rng.choice(["", "NOT "])
    values = [form.format(_literal(rng, name)) for _ in range(rng.choice([2, 3, 5, 25]))]
    floats = nans.Spelling(name == "f")
    tests = [floats.compare(column, operator, values[0]) for operator in ("=", "=", "<>", "<", "<=", ">", ">=")]
    tests += [f"{column} IS {no}NULL", f"{column} IS {no}DISTINCT FROM {values[0]}"]
    tests += [floats.between(column, values[0], values[1], no), *[floats.among(column, values, no)] * 2]
    if name == "s":
        prefix = rng.choice(TEXTS)[: rng.choice([1, 2, 3, 17])].replace("\\", "_")
        tests += [f"{column} {no}LIKE '{prefix}{rng.choice(['%', '%', '_', '', '%b'])}'"] * 5
    return f"({rng.choice(tests)})"


def _condition(rng: random.Random, depth: int = 2) -> str:
    if depth == 0 or rng.random() < 0.55:
        return _comparison(rng)
    form = rng.choice(["({} AND {})", "({} OR {})", "({} OR {})", "(NOT {})", "({} IS NOT TRUE)"])
    return form.format(_condition(rng, depth - 1), _condition(rng, depth - 1))


def pruning_query(rng: random.Random, table: str, other: str) -> str:
    """Filters prune as they are planned; joins, top-k and extremes do so by what they learn as they run."""
    rows, (a, b) = f"{table} WHERE {_condition(rng)}", rng.sample(list(KINDS), 2)
    order = f"{rng.choice(['ASC', 'DESC'])} NULLS {rng.choice(['FIRST', 'LAST'])}"
    key, equals = rng.choice([a, a, "id"]), rng.choice(["=", "=", "IS NOT DISTINCT FROM"])
    join = rng.choice(["JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
    # With NULLS FIRST, Trino takes NaN for the least number.
    by = nans.Spelling(a == "f" and "FIRST" in order).low(a)
    most, keys = nans.Spelling(b == "f").maximum(b), nans.Spelling(key == "f")
    return rng.choice(
        [
            f"SELECT {COLUMNS} FROM {rows}",
            f"SELECT id FROM {rows}",
            f"SELECT count(*) FROM {rows}",
            f"SELECT count(*), count({a}), min({a}), {most} FROM {rng.choice([table, rows])}",
            f"SELECT min({a}), {most} FROM {rng.choice([table, rows])}",
            f"SELECT min({a}), max({_comparison(rng)}), min(id) FILTER (WHERE {_comparison(rng)}) FROM {table}",
            f"SELECT min({a}), max(id % 7) FROM {table}",
            f"SELECT id FROM {table} ORDER BY {_comparison(rng)} {order}, id LIMIT 3",
            f"SELECT id FROM {rng.choice([table, rows])} ORDER BY {by} {order}, id LIMIT {rng.choice([1, 3, 10])}",
            f"SELECT count(*), min(id) FROM {rows} GROUP BY {key}",
            f"SELECT x.id, y.id FROM (SELECT * FROM {rows}) x {join} {other} y ON "
            + keys.compare(f"x.{key}", equals, f"y.{key}"),
            f"SELECT id FROM {other} WHERE {keys.high(key)} {rng.choice(['IN', 'NOT IN'])} "
            f"(SELECT {keys.low(key)} FROM {rows})",
        ]
    )
