"""DataFusion as published, in this process and on one thread: the second oracle."""

from collections.abc import Mapping

import datafusion
import pyarrow as pa

# Where DataFusion has a switch, it is set to Holdfast's dialect.
DIALECT = {
    "datafusion.execution.target_partitions": "1",
    "datafusion.execution.time_zone": "+00:00",
    "datafusion.sql_parser.default_null_ordering": "nulls_last",
    "datafusion.sql_parser.parse_float_as_decimal": "true",
}


class SingleNodeError(Exception):
    pass


def single_node(sql: str, tables: Mapping[str, pa.Table]) -> pa.Table:
    context = datafusion.SessionContext(datafusion.SessionConfig(DIALECT))
    for name, table in tables.items():
        batches = table.to_batches() or [pa.RecordBatch.from_pylist([], table.schema)]
        context.register_record_batches(f'"{name}"', [batches])
    return run(context, sql)


def run(context: datafusion.SessionContext, sql: str) -> pa.Table:
    try:
        return context.sql(sql).to_arrow_table()
    except KeyboardInterrupt:
        raise
    except BaseException as error:  # A panic is no Exception.
        raise SingleNodeError(str(error)) from None
