# A `timestamptz` default from before 1970, with a fraction of a second, fails every write to its table
Kind: promise. State: open.

**Found by** an independent test of writes.

**Showed.** `PLANNING_FAILED`, from a panic that is caught.

**Cause.** The `iceberg` library casts a negative remainder to an unsigned number when it writes the schema as JSON.

**Fix.** Not tried yet. The default must stay as it is.

**Test.** `tests/known_issues/test_refused_writes.py::test_a_table_with_a_default_before_1970_takes_writes`.
