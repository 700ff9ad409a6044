"""The same shipments as CSV, as gzipped CSV and as lines of JSON, and the same two scans of each copy."""

from pathlib import Path

from harness.paths import DATA, build_once

from ..freight import tables as freight

SCALE, FILES = 0.6, 12
# By table: how its files' names end. DuckDB chooses the format by that.
SUFFIXES = {"plain": "csv", "gzipped": "csv.gz", "objects": "json"}
SCANS = {
    "two_columns": "SELECT status, count(*) FROM {} WHERE weight_kg > 100 GROUP BY status",
    "all_columns": """SELECT status, max(shipment_id), max(customer_id), max(lane_id), count(broker_id),
        count(ship_date), count(promised_date), count(delivered_date), max(weight_kg), max(charge), max(reference)
        FROM {} GROUP BY status""",
}


def tables() -> Path:
    """The folder of the tables, each of which has 6 million rows."""

    def build(folder: Path) -> None:
        rows = freight.shipment_count(SCALE) // FILES
        with freight.connect(SCALE, seed=1, layout="lake") as db:
            for number in range(FILES):
                part = {"start": number * rows, "stop": (number + 1) * rows}
                db.execute(f"CREATE OR REPLACE TABLE part AS {freight.SHIPMENTS}", part)
                for table, suffix in SUFFIXES.items():
                    (folder / table).mkdir(exist_ok=True)
                    db.execute(f"COPY part TO '{folder / table}/{number:02}.{suffix}'")

    return build_once(DATA / "text", build)


def queries() -> dict[str, tuple[str, str]]:
    """By name: our wording, and DuckDB's, which names the files."""
    return {
        f"{table}_{name}": (sql.format(table), sql.format(f"'{tables() / table}/*.{suffix}'"))
        for table, suffix in SUFFIXES.items()
        for name, sql in SCANS.items()
    }
