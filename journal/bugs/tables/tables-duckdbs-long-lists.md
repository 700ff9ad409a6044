# A table of version 3 from which DuckDB had deleted twice failed with `CORRUPT_FILE` once it had some 70 manifests
Kind: promise. State: fixed.

**Found by** a review of the fixed entries.

**Showed.** After two `DELETE`s and 80 `INSERT`s by DuckDB 1.5.5, which reads the table. It came with the fix of writes-21.

**Cause.** Its totals are [too high](tables-duckdb-counts-replaced-vectors.md), and only a last block of under 8,000 bytes showed that its list was whole.

**Fix.** DuckDB wrote lists of 83 and of 4,566 manifests as one block, and other Avro files in blocks of 2,048 rows. So a list that also has its spelling of the
schema is whole, unless it ends in a block of exactly 2,048. [That one can still be refused](../tables-high-totals-after-expiry.md).

**Test.** `crates/formats/src/iceberg/tests.rs::a_long_list_of_duckdbs_is_whole_unless_it_ends_in_a_full_chunk`
