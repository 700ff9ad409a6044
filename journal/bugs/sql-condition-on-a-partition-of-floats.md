# A window partitioned by a float or a map can raise an error, such as a division by zero, for a partition that an outer `WHERE` excludes
Kind: promise. State: open.

**Found by** a tester of answers.

**Showed.** `SELECT x FROM (SELECT f, sum(6 / k) OVER (PARTITION BY f) x FROM t) WHERE f > 1` gives `DIVISION_BY_ZERO`. Trino answers, and so do we for a key of integers.

**Cause.** The rows are partitioned by a form of `f` under which equal values have equal bits, so the condition is not seen to be on the key.

**Fix.** To move every such condition down, as Trino does, would change the other rows' answers if it tells the two zeros apart. To try: move only what keeps or drops both.

**Workaround.** Put the condition in the window's own query.

**Test.** `tests/known_issues/test_sql.py::test_a_window_fails_for_no_partition_that_is_dropped`
