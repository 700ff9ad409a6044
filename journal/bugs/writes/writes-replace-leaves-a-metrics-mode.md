# After `CREATE OR REPLACE TABLE`, Spark could not set a table's properties
Kind: promise. State: fixed.

**Found by** a tester of the clients.

**Showed.** `SET TBLPROPERTIES` failed with "Invalid metrics config", if the replacement had dropped a column that had a `write.metadata.metrics.column.*` property.

**Cause.** A replacement keeps the table's properties, as Spark's own does. Iceberg's Java library checks those against the schema at each change of any property.

**Fix.** A replacement removes that property for each column that the new table lacks.

**Test.** `tests/test_writes.py::test_a_replacement_leaves_no_metrics_mode_for_a_column_that_is_gone`,
`tests/catalogs/test_shared_tables.py::test_spark_sets_properties_after_a_column_with_a_metrics_mode_is_replaced_away`
