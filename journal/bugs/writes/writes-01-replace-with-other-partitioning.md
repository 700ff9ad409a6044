# `CREATE OR REPLACE` with another partitioning left a table that Trino misread and Spark could not open
Kind: loss. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Trino read NULL for the new partition column, and its `optimize` wrote that for good. Adding a field hung.

**Cause.** The `iceberg` crate's `add-spec` had no field ids, so the server gave other ids than our manifests had.

**Fix.** The updates are ours now (`catalog/write/replace.rs`), with every id. A field that the table has had keeps its id, and
no two ids share a name, as `bucket(b, 2)` and `bucket(b, 3)` would. One sibling turned up: Trino 476 cannot write a table that lacks
the column of an old identity or `truncate` field, and fails such a replacement itself. Spark cannot if the table is of version 1.
Through REST that is now refused at planning. Only removing the old spec would avoid it, and the table's history needs that.

**Cost.** That refusal. A warehouse has no other writers, and allows it [if they can still read](writes-replaced-beyond-other-engines.md).

**Test.** `tests/catalogs/test_shared_tables.py::test_a_table_is_replaced_with_one_partitioning_after_another`,
`::test_a_partitions_column_is_replaced_away_only_if_others_can_still_write`
