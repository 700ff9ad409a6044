# A `timestamptz` default from before 1970, with a fraction of a second, fails every write to its table
Kind: promise. State: fixed.

**Found by** an independent test of writes.

**Showed.** `PLANNING_FAILED`, from a panic that is caught.

**Cause.** The `iceberg` library casts a negative remainder to an unsigned number when it writes the schema as JSON.

**Fix.** Such a default is formatted as a `timestamp`, which the library does rightly, and gets its zone afterwards (`iceberg/src/schema_json.rs`). That covers `timestamptz_ns` and nested fields.

**Test.** `tests/test_valid_writes.py::test_a_table_with_a_default_before_1970_takes_writes`
