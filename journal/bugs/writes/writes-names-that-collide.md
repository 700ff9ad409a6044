# Names that collide in a write moved values, or put one in two columns
Kind: loss. State: fixed.

**Found by** a tester of the connectors.

**Showed.** A table partitioned by `"1"` and `_1` read `(3, 4)` as `(NULL, 3)`, and Spark could not open it. `INSERT INTO t (a)` filled both `a` and `A`.

**Cause.** Both partition fields have one name in Avro, and the reader took the first for both. An `INSERT` compared names in lower case.

**Fix.** Both writes are refused. The reader gives each field of a manifest to one partition field only, so what was written that way reads rightly.

**Test.** `tests/test_writes.py::test_partition_fields_that_avro_cannot_tell_apart_are_refused`, `tests/catalogs/test_shared_tables.py::test_an_insert_names_no_column_that_has_a_twin`
