# `CREATE OR REPLACE` with the same columns made arrays, maps and rows NULL for other writers, branches and rollbacks
Kind: loss. State: fixed.

**Found by** a tester of the connectors.

**Showed.** A confirmed `INSERT` of Spark's that ran across the replacement had NULL in each nested column. So had a branch, and a snapshot that was restored.

**Cause.** Nested and widened columns got new field ids, and other engines read all of those by the newest schema.

**Fix.** A field keeps its id, at any depth, if its name stays and Iceberg allows the change of type (`catalog/write/evolution.rs`). One whose type changes otherwise is a new field, as the specification demands. So is a map whose row keys change, and a row of which no field is left, as a tester of this fix found.

**Test.** `tests/catalogs/test_shared_tables.py::test_a_replacement_keeps_the_values_of_nested_and_widened_columns_in_branches`,
`crates/catalog/src/write/evolution.rs::a_map_whose_keys_or_values_lose_their_meaning_is_a_new_field`
