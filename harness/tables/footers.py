"""Parquet files with altered footers, as other writers make them or damage leaves them.

In Thrift's compact encoding a struct is `{field id: [type, value]}` here, and a list is `[type of its items, items]`.
"""

import io
from typing import Any, BinaryIO

import pyarrow as pa
import pyarrow.parquet as pq

TRUE, FALSE, BYTE, I16, I32, I64, DOUBLE, BINARY, LIST, STRUCT = *range(1, 10), 12


class File:
    """`footer` is Parquet's FileMetaData, and `body` is all that comes before it."""

    def __init__(self, rows: dict | pa.Table, **options: object):
        pq.write_table(pa.table(rows), out := io.BytesIO(), **options)
        data = out.getvalue()
        start = len(data) - 8 - int.from_bytes(data[-8:-4], "little")
        self.body, self.footer = data[:start], _read(io.BytesIO(data[start:-8]))

    @property
    def schema(self) -> list[dict]:
        return self.footer[2][1][1]

    @property
    def row_groups(self) -> list[dict]:
        return self.footer[4][1][1]

    def chunk(self, row_group: int = 0) -> dict:
        """The ColumnMetaData of the first column."""
        return self.row_groups[row_group][1][1][1][0][3][1]

    def claim_rows(self, rows: int) -> None:
        self.footer[3][1] = self.row_groups[0][3][1] = self.chunk()[5][1] = rows

    def claim_values_in_first_page(self, values: int) -> None:
        """For a file with one column chunk."""
        header = _read(stream := io.BytesIO(self.body[4:]))
        has_dictionary = 7 in header
        next(header[kind] for kind in (5, 7, 8) if kind in header)[1][1][1] = values
        encoded = _write(header)
        self.body = self.body[:4] + encoded + self.body[4 + stream.tell() :]
        for field in (7, 9) if has_dictionary else (7,):
            self.chunk()[field][1] += len(encoded) - stream.tell()

    def __bytes__(self) -> bytes:
        encoded = _write(self.footer)
        return self.body + encoded + len(encoded).to_bytes(4, "little") + b"PAR1"


def _read_varint(stream: BinaryIO) -> int:
    byte = stream.read(1)[0]
    return byte if byte < 128 else byte & 127 | _read_varint(stream) << 7


def _varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + _varint(value >> 7)


def _read(stream: BinaryIO, kind: int = STRUCT) -> Any:
    if kind in (TRUE, FALSE, BYTE):
        return stream.read(1)
    if kind in (I16, I32, I64):
        zigzag = _read_varint(stream)
        return zigzag >> 1 ^ -(zigzag & 1)
    if kind in (DOUBLE, BINARY):
        return stream.read(8 if kind == DOUBLE else _read_varint(stream))
    if kind == LIST:
        length, items = divmod(stream.read(1)[0], 16)
        return [items, [_read(stream, items) for _ in range(_read_varint(stream) if length == 15 else length)]]
    fields, id = {}, 0
    while head := stream.read(1)[0]:
        step, kind = divmod(head, 16)
        id = id + step if step else _read(stream, I16)
        fields[id] = [kind, b"" if kind in (TRUE, FALSE) else _read(stream, kind)]
    return fields


def _write(value: Any, kind: int = STRUCT) -> bytes:
    if kind in (TRUE, FALSE, BYTE, DOUBLE):
        return value
    if kind in (I16, I32, I64):
        return _varint(value << 1 if value >= 0 else ~value << 1 | 1)
    if kind == BINARY:
        return _varint(len(value)) + value
    if kind == LIST:
        kind, items = value
        head = bytes([len(items) << 4 | kind]) if len(items) < 15 else bytes([240 | kind]) + _varint(len(items))
        return head + b"".join(_write(item, kind) for item in items)
    out, last = b"", 0
    for id, (kind, item) in sorted(value.items()):
        out += bytes([id - last << 4 | kind]) if id - last < 16 else bytes([kind]) + _write(id, I16)
        out, last = out + _write(item, kind), id
    return out + b"\0"
