# Three kinds of Spark's tables in a Hive Metastore were misread
Kind: wrong. State: fixed.

**Found by** a tester of the connectors.

**Showed.** A table whose location is a pattern had no rows. After `ADD COLUMNS (c timestamp_ntz)`, a table had one column `col`, of NULLs. A column with a collation was compared as bytes.

**Cause.** Spark expands a location, and keeps in a schema of its own what Hive cannot spell.

**Fix.** Each is refused by name (`formats/hive/definition.rs`). None was promised.

**Test.** `tests/catalogs/test_hive.py::test_a_table_that_only_sparks_own_description_explains_is_refused`
