# `ORDER BY ... LIMIT` and a second window trusted a false order of a window's results
Kind: wrong. State: fixed.

**Found by** a tester of SQL.

**Showed.** `SELECT count(*) OVER (PARTITION BY k ORDER BY id ROWS 2 PRECEDING) n FROM t ORDER BY n LIMIT 5` gave 1, 2, 3, 3, 3 for five ones. A `rank` over
such a column was garbage. After `WHERE f = 0`, a top-N on `1 / f` was not sorted.

**Cause.** DataFusion infers that a moving `count`, `min` or `max` ascends, and that a column which equals a constant is one. Sorts were left out on that word.

**Fix.** No operator is told of its input's order, except by a sort of its own, and a sort or a grouping is told of no constant key (`exec/assemble.rs`). That replaces
the separate precautions of joins and groupings.

**Cost.** A window over rows that are in its order already sorts them again.

**Test.** `tests/sql/window_functions.sql`, `tests/sql/signed_zeros.sql`
