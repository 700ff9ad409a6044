# Writers of different partitions conflict if the partition is a `time`, a `double`, or a bucket of a `uuid` or a decimal
Kind: promise. State: open.

**Found by** an independent test of writes.

**Showed.** An `UPDATE` beside an `INSERT` into other partitions gets `COMMIT_CONFLICT`.

**Cause.** The commit's check asks the scan's pruner, which rules out no file by those.

**Fix.** Not tried yet. NaN and both zeros must still conflict.

**Workaround.** Run the statement again.

**Test.** `tests/known_issues/test_refused_writes.py::test_writers_of_different_partitions_by_a_double_do_not_conflict`.
