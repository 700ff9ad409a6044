# A guard with arithmetic in it, such as `n - 1 <> 0`, stopped guarding
Kind: promise. State: fixed.

**Showed.** `ON a.k = b.k AND abs(n) > 0 AND 10 / n < v` failed with `DIVISION_BY_ZERO`, and so did `n - 1 <> 0 AND k IN (SELECT v / (n - 1)
...)`. Both had worked until [overflows counted as risky](known-04-guarded-condition-fails.md). Guards with a cast had always failed there.

**Cause.** A risky condition is checked late. Its early check was dropped when both ended in one join, which left a risky comparison of the
two sides first. And no early check reached the outer values that a correlated subquery is asked about, since those are read from a shared
subplan.

**Fix.** The early check stays if anything else in the condition may fail. Beside a correlated subquery the binder writes the early check
itself, and does not hold back what may be the key of a join.

**Cost.** Beside a correlated subquery a risky condition may be computed three times.

**Test.** `tests/sql/guards.sql`
