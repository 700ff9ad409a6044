# Four kinds of Iceberg table that Spark or PyIceberg wrote failed with `CORRUPT_FILE`
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Version 1 upgraded to 3; a partition's column dropped, in two ways; a default in version 2.

**Cause.** The `iceberg` crate is stricter than the writers. And a merged manifest's schema may lack its partition's column.

**Fix.** We parse the metadata file ourselves, and refuse only what contradicts itself. The column's type comes from any of the table's
schemas. Java writes nulls for the values of such a partition, which would have brought deleted rows back. So position deletes then apply to
their whole spec, and a query is refused if it cannot tell whether an equality delete applies. Also read now: partition fields without ids, and logs whose times are out of order.

**Test.** `tests/catalogs/test_shared_tables.py::test_version_1_is_added_to_upgraded_and_maintained`,
`::test_a_partition_field_is_dropped_and_then_its_column`, `::test_deleted_rows_stay_deleted_when_a_merge_forgets_their_partition`,
`::test_an_equality_delete_is_refused_once_a_merge_forgets_where_it_applies`, `crates/formats/src/iceberg/tests.rs::a_default_is_the_very_number_in_any_version`
