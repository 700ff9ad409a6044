"""Tables of CSV and JSON, and the SQL that reads them. Python's own libraries write the files."""

import csv
import functools
import gzip
import io
import json

import numpy as np
import pyarrow as pa

from check.queries import Template

# The first file of letters has 9 MiB, so two tasks share it. Nearly every byte of it is within quotes.
LETTERS, LETTERS_OF_THE_FIRST_FILE = 14_000, 12_000
SCANS, FILES_OF_SCANS = 24_000, 6
# The kinds of table that clients/writer.py changes.
CHANGING = ("overwritten_csv", "appended_json")
# Several look like the start of a row to a reader that begins in the middle of a file.
_PHRASES = ("dear sir", 'a 5" pipe', "délivré", "\n7,8,9\n", "\r\n12,34,", '","', "to the bearer; with thanks, ")


@functools.cache
def fixed(seed: int) -> dict[str, pa.Table]:
    draw = np.random.default_rng([seed, LETTERS])
    return {
        "letters": pa.table(
            {
                "id": np.arange(LETTERS),
                "customer": pa.array(draw.integers(0, 8_000, LETTERS), mask=draw.random(LETTERS) < 0.05),
                "body": ["".join(draw.choice(_PHRASES, 72)) for _ in range(LETTERS)],
            }
        ),
        "scans": pa.table(
            {
                "id": np.arange(SCANS),
                "shipment": draw.integers(0, 120_000, SCANS),
                "gate": pa.array(draw.choice(_PHRASES, SCANS), mask=draw.random(SCANS) < 0.1),
                "passed": draw.random(SCANS) < 0.8,
            }
        ),
    }


def files(seed: int) -> dict[str, bytes]:
    """By their paths below the folder of tables."""
    letters, scans = fixed(seed)["letters"], fixed(seed)["scans"]
    found = {
        "letters/0.csv": as_csv(letters[:LETTERS_OF_THE_FIRST_FILE]),
        "letters/1.csv.gz": gzip.compress(as_csv(letters[LETTERS_OF_THE_FIRST_FILE:])),
    }
    rows = SCANS // FILES_OF_SCANS
    for n in range(FILES_OF_SCANS):
        lines = as_json_lines(scans.slice(n * rows, rows))
        found |= {f"scans/{n}.jsonl.gz": gzip.compress(lines)} if n % 2 else {f"scans/{n}.jsonl": lines}
    return found


def as_csv(table: pa.Table) -> bytes:
    sink = io.StringIO()
    writer = csv.DictWriter(sink, table.column_names)
    writer.writeheader()
    writer.writerows(table.to_pylist())
    return sink.getvalue().encode()


def as_json_lines(table: pa.Table) -> bytes:
    return "".join(json.dumps(row) + "\n" for row in table.to_pylist()).encode()


TEMPLATES = (
    Template(
        "letters by tier",
        1,
        "bag",
        "SELECT c.tier, count(*) AS n, sum(l.id * length(l.body)) AS total FROM letters l"
        " LEFT JOIN customers c ON c.id = l.customer WHERE l.id % 12 <> {a} GROUP BY 1",
        rows=8,
    ),
    Template("some letters", 1, "bag", "SELECT id, customer, body FROM letters WHERE id % 120 = {a}", rows=120),
    Template(
        "scans by port",
        3,
        "bag",
        "SELECT s.port, x.passed, count(*) AS n, count(x.gate) AS known, sum(x.id) AS ids FROM scans x"
        " JOIN shipments s ON s.id = x.shipment WHERE x.id % 12 <> {a} GROUP BY 1, 2",
        rows=80,
    ),
    Template("some scans", 2, "bag", "SELECT id, gate, passed FROM scans WHERE id % 24 = {a}", rows=1000),
    # It is scanned twice, and both must see one version.
    Template(
        "changing text",
        5,
        "snapshot",
        "SELECT coalesce(x.batch, y.batch) AS batch, count(*) AS n, sum(x.amount + y.customer) AS total FROM {table} x"
        " FULL JOIN (SELECT * FROM {table} WHERE id % 12 <> {a}) y ON x.id = y.id AND x.batch = y.batch GROUP BY 1",
        rows=10,
    ),
)
BY_NAME = {template.name: template for template in TEMPLATES}
