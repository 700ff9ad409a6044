# An equality delete on a field of a struct was refused
Kind: promise. State: fixed.

**Showed.** `NOT_SUPPORTED`, though Iceberg allows it and the documents named no exception.

**Cause.** Keys were looked for only among top-level fields.

**Fix.** A key is read as its column, pruned to the path down to it. A key within a NULL struct is NULL, since the specification makes a NULL key match as `IS NULL` does.
The other engines were no guide to that case: with NULL keys and a query of another column, Spark 4.0 failed, and Trino 476 deleted every row.

**Test.** `tests/test_iceberg_nested_deletes.py::test_a_key_may_be_at_any_depth_and_is_null_within_a_null_struct`
