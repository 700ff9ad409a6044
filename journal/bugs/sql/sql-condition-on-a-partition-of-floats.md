# A window partitioned by a float or a map can raise an error, such as a division by zero, for a partition that an outer `WHERE` excludes
Kind: promise. State: fixed.

**Found by** a tester of answers.

**Showed.** `SELECT x FROM (SELECT f, sum(6 / k) OVER (PARTITION BY f) x FROM t) WHERE f > 1` gives `DIVISION_BY_ZERO`. Trino answers, and so do we for a key of integers.

**Cause.** The rows are partitioned by a form of `f` under which equal values have equal bits, so the condition is not seen to be on the key.

**Fix.** A condition on such a key moves beneath the window if it is made of comparisons, arithmetic and a few functions that cannot tell equal values apart (`optimize/partition_conditions.rs`).
Trino moves every condition, which changes the other rows' answers if it parts the two zeros. Here any other stays above the window.

**Test.** `tests/sql/guards.sql`
