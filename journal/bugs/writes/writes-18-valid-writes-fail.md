# Ten valid statements that write failed
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `REPLACE` back to earlier columns or partitioning, of a sorted table, of a partition column's type, or in version 1; `INSERT`
with a void partition field, after an upgrade from 1 to 3, or of `fixed(n)`; a partition value out of range was `INTERNAL`; a
warehouse's table that had lost its metadata file could not be dropped.

**Cause.** Mostly the `iceberg` crate's builder, which adds again what a table has, and judges old specs as new ones.

**Fix.** What the table has had is chosen by its id. A partition's column keeps its id when its type changes, as in Trino, and version 1
keeps dropped fields as `void`. Bytes of a fixed length are cast in two steps, nested ones too. The value out of range is a
`CONSTRAINT_VIOLATION`. A warehouse drops and renames by what its log says alone.

**Test.** `tests/catalogs/test_shared_tables.py::test_a_table_is_replaced_with_one_set_of_columns_after_another` and its neighbours;
`tests/test_writes.py::test_bytes_of_a_fixed_length_are_written`, `::test_a_partition_value_that_outgrows_its_type_is_refused`,
`::test_a_warehouses_table_is_replaced_with_any_columns_and_partitioning`;
`crates/catalog/src/metastore/warehouse/tests/damage.rs::a_table_that_has_lost_its_metadata_can_be_dropped`
