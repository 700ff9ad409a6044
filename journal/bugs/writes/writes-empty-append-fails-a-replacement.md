# Another engine's append of no rows made a replacement fail with `COMMIT_CONFLICT`
Kind: promise. State: fixed.

**Found by** a review of [the check for lost updates](writes-replacement-loses-rows.md).

**Showed.** PyIceberg appends an empty batch while `CREATE OR REPLACE TABLE t AS SELECT ... FROM t` runs. The error says that the rows were changed.

**Cause.** An empty append was known by `added-data-files` being 0. Other engines leave a count of zero out.

**Fix.** Without that count, an append is empty if its `total-data-files` is its parent's.

**Test.** `tests/faults/test_lost_updates.py::test_another_engines_append_conflicts_only_if_it_has_rows`
