# Writers of different partitions conflict if the partition is a `time`, a `double`, or a bucket of a `uuid` or a decimal
Kind: promise. State: fixed.

**Found by** an independent test of writes.

**Showed.** An `UPDATE` beside an `INSERT` into other partitions gets `COMMIT_CONFLICT`.

**Cause.** The commit's check asks the scan's pruner, which rules out no file by those.

**Fix.** The check also evaluates the statement's conditions on each identity partition's value, and hashes the values that they require of a bucket's column (`rows/partition_filter.rs`). Either zero may stand for both, so this never rules out a zero. Scans and `optimize WHERE` prune as before.

**Test.** `tests/test_valid_writes.py::test_writers_conflict_only_within_a_partition`, and the next there
