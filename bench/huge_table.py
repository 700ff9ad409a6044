"""An Iceberg table of millions of files, as metadata only. The data files of its last day alone exist."""

import datetime as dt
import os
import zlib
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg import manifest as m
from pyiceberg.conversions import to_bytes
from pyiceberg.io.pyarrow import PyArrowFileIO, schema_to_pyarrow
from pyiceberg.partitioning import PartitionField, PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.transforms import DayTransform
from pyiceberg.typedef import Record
from pyiceberg.types import DoubleType, LongType, NestedField, StringType, TimestampType

from harness.tables.iceberg import write_only_snapshot

DAYS = 1460
LAST_DAY = dt.date(2026, 12, 31)
FILE_BYTES = 256 << 20
ROWS_IN_FILE = 4_000_000
ROWS_IN_REAL_FILE = 10

COLUMNS = {"happened": TimestampType(), "shipment": LongType(), "customer": LongType(), "lane": LongType()}
COLUMNS |= {"status": StringType(), "depot": StringType(), "weight": DoubleType(), "distance": DoubleType()}
SCHEMA = Schema(*(NestedField(id, name, kind) for id, (name, kind) in enumerate(COLUMNS.items(), 1)))
SPEC = PartitionSpec(PartitionField(1, 1000, DayTransform(), "day"))
# The paths in the metadata. A reader finds the table wherever it has been moved to.
LOCATION = "file:///warehouse/events"
SNAPSHOT = 1
ENTRIES_PER_BLOCK = 128
# Stand-ins in the one entry that pyiceberg encodes for each day, which are replaced to make all the others.
NAME, LOW, HIGH = "N" * 32, -0x1111_1111_1111_1111, 0x2222_2222_2222_2222


def write(folder: Path, files: int, days_per_manifest: int, *, sparse: bool = True) -> None:
    """`files` are spread evenly over the days. The real ones are `sparse` files of the usual size, or else tiny."""
    for part in ("metadata", "data"):
        (folder / part).mkdir(parents=True)
    last = (LAST_DAY - dt.date(1970, 1, 1)).days
    days = range(last - DAYS + 1, last + 1)
    # The newest come first, as writers list them. So the last day is in a manifest of full size.
    runs = [days[max(end - days_per_manifest, 0) : end] for end in range(DAYS, 0, -days_per_manifest)]
    with ProcessPoolExecutor(4) as pool:
        manifests = list(pool.map(partial(_write_manifest, folder, files_per_day(files), sparse), runs))

    write_only_snapshot(folder, LOCATION, SCHEMA, SPEC, [m.ManifestFile(*fields) for fields in manifests])
    _write_data(folder, last, files_per_day(files), sparse)


def files_per_day(files: int) -> int:
    return -(-files // DAYS)


def _names(day: int, count: int) -> np.ndarray:
    return np.frombuffer(np.random.default_rng(day).bytes(16 * count).hex().encode(), np.uint8).reshape(count, 32)


def _entry(day: int, sparse: bool) -> m.ManifestEntry:
    micros, rows, size = 86_400 * 10**6, ROWS_IN_FILE, FILE_BYTES
    if not sparse and day == (LAST_DAY - dt.date(1970, 1, 1)).days:
        rows, size = ROWS_IN_REAL_FILE, len(_real_file())
    lower = [day * micros, LOW, 0, 0, "booked", "Aalborg", 0.0, 0.0]
    upper = [(day + 1) * micros - 1, HIGH, 10**6, 10**4, "returned", "Zagreb", 4e4, 2e4]
    ids = SCHEMA.field_ids

    def bounds(values: list) -> dict[int, bytes]:
        return {
            field.field_id: to_bytes(field.field_type, value)
            for field, value in zip(SCHEMA.fields, values, strict=True)
        }

    file = m.DataFile.from_args(
        content=m.DataFileContent.DATA,
        file_path=f"{LOCATION}/data/day={day}/00000-0-{NAME}.parquet",
        file_format=m.FileFormat.PARQUET,
        partition=Record(day),
        record_count=rows,
        file_size_in_bytes=size,
        column_sizes=dict.fromkeys(ids, FILE_BYTES // len(ids)),
        value_counts=dict.fromkeys(ids, rows),
        null_value_counts=dict.fromkeys(ids, 0),
        lower_bounds=bounds(lower),
        upper_bounds=bounds(upper),
        split_offsets=[4, FILE_BYTES // 2],
    )
    return m.ManifestEntry.from_args(status=m.ManifestEntryStatus.ADDED, snapshot_id=SNAPSHOT, data_file=file)


def _encode(path: Path, days: range, sparse: bool) -> tuple[m.ManifestFile, bytes, list[bytes]]:
    """What pyiceberg makes of one entry for each day: the manifest's description, its header and its blocks."""
    with m.write_manifest(2, SPEC, SCHEMA, PyArrowFileIO().new_output(str(path)), SNAPSHOT, "deflate") as writer:
        for day in days:
            writer.add(_entry(day, sparse))
    described, contents = writer.to_manifest_file(), path.read_bytes()
    header, *blocks, _ = contents.split(contents[-16:])
    return described, header + contents[-16:], blocks


def _write_manifest(folder: Path, per_day: int, sparse: bool, days: range) -> list:
    """pyiceberg would take hours over every entry, so its encoding of one is copied, with new names and bounds."""
    path = folder / f"metadata/{days[0]}-m0.avro"
    described, header, blocks = _encode(path, days, sparse)
    with path.open("wb") as out:
        out.write(header)
        for day, block in zip(days, blocks, strict=True):
            # A block of one entry starts with that count, and its length in two bytes.
            entry = zlib.decompress(block[3:], -15)
            entries = np.tile(np.frombuffer(entry, np.uint8), (per_day, 1))
            entries[:, (at := entry.index(NAME.encode())) : at + 32] = _names(day, per_day)
            for bound in (LOW, HIGH):
                at = entry.index(to_bytes(LongType(), bound))
                entries[:, at : at + 4] = np.random.default_rng(day).integers(0, 256, (per_day, 4), np.uint8)
            for start in range(0, per_day, ENTRIES_PER_BLOCK):
                some = entries[start : start + ENTRIES_PER_BLOCK]
                packed = zlib.compress(some.tobytes(), 1, -15)
                out.write(_varint(len(some)) + _varint(len(packed)) + packed + header[-16:])
    changes = {
        "manifest_path": f"{LOCATION}/metadata/{path.name}",
        "manifest_length": path.stat().st_size,
        "added_files_count": described.added_files_count * per_day,
        "added_rows_count": described.added_rows_count * per_day,
    }
    names = [field.name for field in m.MANIFEST_LIST_FILE_SCHEMAS[2].fields]
    return [changes.get(name, described[position]) for position, name in enumerate(names)]


def _varint(number: int) -> bytes:
    number, encoded = number << 1, b""
    while number > 0x7F:
        number, encoded = number >> 7, encoded + bytes([number & 0x7F | 0x80])
    return encoded + bytes([number])


def _real_file() -> bytes:
    row = {"happened": dt.datetime.combine(LAST_DAY, dt.time(12)), "shipment": 1, "customer": 1, "lane": 1}
    row |= {"status": "booked", "depot": "Oslo", "weight": 1.0, "distance": 1.0}
    pq.write_table(
        pa.Table.from_pylist([row] * ROWS_IN_REAL_FILE, schema_to_pyarrow(SCHEMA)), sink := pa.BufferOutputStream()
    )
    return sink.getvalue().to_pybytes()


def _write_data(folder: Path, day: int, count: int, sparse: bool) -> None:
    """Links to one file of a few rows. If `sparse`, a hole before its footer gives it the size that is listed."""
    contents = _real_file()
    footer = contents[-8 - int.from_bytes(contents[-8:-4], "little") :]
    (folder / f"data/day={day}").mkdir()
    first, *others = (
        folder / f"data/day={day}/00000-0-{name.tobytes().decode()}.parquet" for name in _names(day, count)
    )
    with first.open("wb") as out:
        out.write(contents)
        if sparse:
            out.seek(FILE_BYTES - len(footer))
            out.write(footer)
    for other in others:
        os.link(first, other)
