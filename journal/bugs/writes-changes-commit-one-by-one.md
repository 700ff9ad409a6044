# Many `UPDATE`s, `DELETE`s or `MERGE`s of one table commit one by one, so the last of two dozen can wait for over half a minute
Kind: hang. State: open.

**Found by** the harsh check, on cores that were too few.

**Showed.** With seed 64637, six changes out of bursts of 24 took 31 to 40 s during sieges, where 30 are allowed. All ended rightly. The table made one commit in about two seconds.

**Cause.** A coordinator commits to a table one statement at a time, and only appends [share a commit](../many-commits.md). A change of rows takes over a dozen requests in a row.
In a warehouse it also races every other table's commits for the log's next position, and so does a conflict's refusal. The logs do not show how the time divides between the two.

**Fix.** Not made. Changes that touch different files could join a group, each validated against the one before it.

**Workaround.** Send one `MERGE` for many changes.

**Test.** `tests/known_issues/test_speed.py::test_changes_of_different_partitions_that_wait_for_a_table_share_a_commit`
