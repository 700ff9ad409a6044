# A table of version 3 failed with `CORRUPT_FILE` once DuckDB had deleted twice from one file
Kind: promise. State: fixed.

**Found by** a tester of the connectors.

**Showed.** Spark and DuckDB read it. It came with the fix of writes-21.

**Cause.** DuckDB 1.5.5 counts a deletion vector that it has replaced, so its total is [too high](tables-totals-that-are-too-high.md), as if the list were cut short.

**Fix.** A list of version 3 without any of Iceberg's properties, as DuckDB writes it, is whole if it ends in a block of under 8,000 bytes. [Longer ones](tables-duckdbs-long-lists.md) were mended later.

**Test.** `crates/formats/src/iceberg/tests.rs::totals_that_are_too_high_are_passed_over_only_if_java_or_duckdb_has_ended_the_list`
