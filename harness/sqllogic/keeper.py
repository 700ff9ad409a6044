"""Runs a corpus file's statements in DataFusion, and so knows what its tables hold at each query."""

import random
import re
from contextlib import suppress
from pathlib import Path

import datafusion
import pyarrow as pa

from ..answers.single_node import SingleNodeError, run

SCRATCH = "test_files/scratch"
COMMENT = re.compile(r"--.*")
# Settings tune DataFusion's own planner, and the rest change nothing.
IGNORED = re.compile(r"\s*(set|reset|explain|show|describe)\b", re.I)
REACHES_FILES = re.compile(r"\s*(copy|create\s+(or\s+replace\s+)?(unbounded\s+)?external)\b", re.I)
DECLARED_COLUMNS = re.compile(
    r"table\s+(?:if not exists\s+)?(\w+)\s*(\(.*?\))\s*(stored|with|location|partitioned)", re.I | re.S
)
MADE_UP_ROWS = 60


class Keeper:
    def __init__(self, scratch: Path):
        self.context, self.scratch = datafusion.SessionContext(), scratch

    def names(self) -> set[str]:
        return set(self.context.catalog().schema().names())

    def rows(self, name: str) -> pa.Table:
        return run(self.context, f'SELECT * FROM "{name}"')

    def execute(self, sql: str) -> None:
        """A statement that fails leaves its table missing, and the queries of that table skipped."""
        bare = COMMENT.sub("", sql)
        with suppress(SingleNodeError, pa.ArrowException):
            if SCRATCH in sql or not (IGNORED.match(bare) or REACHES_FILES.match(bare)):
                run(self.context, sql.replace(SCRATCH, str(self.scratch)))
            elif REACHES_FILES.match(bare) and (declared := DECLARED_COLUMNS.search(bare)):
                self._make_up(declared[1].lower(), re.sub(r",\s*\)$", ")", declared[2]))

    def _make_up(self, name: str, columns: str) -> None:
        """The crate lacks the data files. Any rows will do, since the expected answers are computed afresh."""
        run(self.context, f"CREATE OR REPLACE TABLE {name} {columns}")
        schema, rng = self.context.table(name).schema(), random.Random(name)
        self.context.deregister_table(name)
        # The corpus groups by the first columns, and counts on later ones to have no ties.
        draws = [rng.choices(range(5), k=MADE_UP_ROWS) for _ in schema.types[:2]]
        draws += [rng.sample(range(1, 100), MADE_UP_ROWS) for _ in schema.types[2:]]
        arrays = list(map(_made_up_column, schema.types, draws))
        self.context.register_record_batches(name, [[pa.RecordBatch.from_arrays(arrays, schema=schema)]])


def _made_up_column(type: pa.DataType, numbers: list[int]) -> pa.Array:
    if type in (pa.string(), pa.string_view()):
        return pa.array([chr(ord("a") + number % 26) * (1 + number // 26) for number in numbers], type)
    if pa.types.is_floating(type) or pa.types.is_decimal(type):
        return pa.array([number / 4 for number in numbers]).cast(type, safe=False)
    return pa.array(numbers, pa.int32() if pa.types.is_date32(type) else pa.int64()).cast(type)
