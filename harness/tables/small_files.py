"""An Iceberg table of very many small files with deletes, whose rows follow from a few numbers.

It is partitioned by `part`. A partition's data files are hard links to the same rows, so a million take little room.
Each has a position delete of its own, so a file that is read twice, or with another's deletes, changes the sums.
"""

import os
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg import manifest as m
from pyiceberg.conversions import to_bytes
from pyiceberg.io.pyarrow import PyArrowFileIO, schema_to_pyarrow
from pyiceberg.partitioning import PartitionField, PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.transforms import IdentityTransform
from pyiceberg.typedef import Record
from pyiceberg.types import LongType, NestedField

from .iceberg import POSITION_DELETES, DeleteManifestWriter, write_only_snapshot

SCHEMA = Schema(NestedField(1, "id", LongType()), NestedField(2, "part", LongType()))
SPEC = PartitionSpec(PartitionField(2, 1000, IdentityTransform(), "part"))
# The paths in the metadata. A reader finds the table wherever it has been moved to.
LOCATION = "file:///warehouse/small_files"
ROWS_IN_FILE = 7
# A table of more files than this is written by several processes.
FILES_FOR_ONE_PROCESS = 5000


@dataclass(frozen=True)
class SmallFiles:
    parts: int
    files_in_part: int
    # The first so many files of a partition each have a file of position deletes, and the others share one.
    files_with_own_deletes: int = 2

    def write(self, folder: Path) -> None:
        (folder / "metadata").mkdir(parents=True)
        with ProcessPoolExecutor(4) as pool:
            each: Any = pool.map if self.parts * self.files_in_part > FILES_FOR_ONE_PROCESS else map
            pairs = list(each(partial(self._write_partition, folder), range(self.parts)))
        write_only_snapshot(folder, LOCATION, SCHEMA, SPEC, [m.ManifestFile(*it) for pair in pairs for it in pair])

    def rows(self) -> Iterator[tuple[int, int]]:
        """The live rows, as `id` and `part`."""
        for part in range(self.parts):
            for file in range(self.files_in_part):
                deleted = (_deleted_position(file), _deleted_by_equality(part))
                yield from ((part * ROWS_IN_FILE + row, part) for row in range(ROWS_IN_FILE) if row not in deleted)

    def _write_partition(self, folder: Path, part: int) -> list[list[object]]:
        """Returns the fields of its manifest of data and of its manifest of deletes."""
        (folder / f"data/{part}").mkdir(parents=True)
        ids = range(part * ROWS_IN_FILE, (part + 1) * ROWS_IN_FILE)
        names = [f"data/{part}/{file}.parquet" for file in range(self.files_in_part)]

        def describe(name: str, rows: int, **more: object) -> m.DataFile:
            sizes = {"record_count": rows, "file_size_in_bytes": (folder / name).stat().st_size}
            place = {"file_path": f"{LOCATION}/{name}", "file_format": m.FileFormat.PARQUET, "partition": Record(part)}
            return m.DataFile.from_args(2, **sizes, **place, **more)

        def write(name: str, rows: pa.Table, **more: object) -> m.DataFile:
            pq.write_table(rows, folder / name)
            return describe(name, len(rows), **more)

        def delete_positions(files: Sequence[int]) -> m.DataFile:
            paths, positions = zip(
                *sorted((f"{LOCATION}/{names[n]}", _deleted_position(n)) for n in files), strict=True
            )
            path_id = int(POSITION_DELETES[0].metadata[b"PARQUET:field_id"])
            bounds = {"lower_bounds": {path_id: paths[0].encode()}, "upper_bounds": {path_id: paths[-1].encode()}}
            rows, name = pa.table([paths, positions], POSITION_DELETES), f"data/{part}/positions-{files[0]}.parquet"
            return write(name, rows, content=m.DataFileContent.POSITION_DELETES, **bounds)

        write(names[0], pa.table([list(ids), [part] * ROWS_IN_FILE], schema_to_pyarrow(SCHEMA)))
        for name in names[1:]:
            os.link(folder / names[0], folder / name)
        lower, upper = ({1: to_bytes(LongType(), id), 2: to_bytes(LongType(), part)} for id in (ids[0], ids[-1]))
        metrics = {"lower_bounds": lower, "upper_bounds": upper, "null_value_counts": {1: 0, 2: 0}}
        data = [describe(name, ROWS_IN_FILE, content=m.DataFileContent.DATA, **metrics) for name in names]

        own = min(self.files_with_own_deletes, self.files_in_part)
        groups = [*(range(file, file + 1) for file in range(own)), range(own, self.files_in_part)]
        deletes = [delete_positions(files) for files in groups if files]
        keys = pa.table([[ids[_deleted_by_equality(part)]]], schema_to_pyarrow(SCHEMA.select("id")))
        content = m.DataFileContent.EQUALITY_DELETES
        deletes.append(write(f"data/{part}/keys.parquet", keys, content=content, equality_ids=[1]))
        return [
            _write_manifest(folder, f"data-{part}.avro", m.ManifestWriterV2, data, sequence=0),
            _write_manifest(folder, f"deletes-{part}.avro", DeleteManifestWriter, deletes, sequence=1),
        ]


def _deleted_position(file: int) -> int:
    return file * file % 11 % ROWS_IN_FILE


def _deleted_by_equality(part: int) -> int:
    return part % ROWS_IN_FILE


def _write_manifest(
    folder: Path, name: str, kind: type[m.ManifestWriterV2], files: list[m.DataFile], sequence: int
) -> list[object]:
    numbers = {"snapshot_id": 1, "sequence_number": sequence, "file_sequence_number": sequence}
    with kind(SPEC, SCHEMA, PyArrowFileIO().new_output(str(folder / "metadata" / name)), 1, "deflate") as writer:
        for file in files:
            writer.existing(
                m.ManifestEntry.from_args(2, status=m.ManifestEntryStatus.EXISTING, data_file=file, **numbers)
            )
    written = writer.to_manifest_file()
    return [f"{LOCATION}/metadata/{name}", *(written[position] for position in range(1, len(written)))]
