# Frames that DataFusion does not have

**The problem.** DataFusion's frames have constant offsets that do not cross, and no `EXCLUDE`. Its window aggregates have no `ORDER BY` of their
own. That refused or failed 30 of [Trino's statements](conformance.md), and `EXCLUDE`, which PostgreSQL and DuckDB both have.

**The options.** Only the last was built.

| option | why not, or why |
|---|---|
| Rewrite the call: the frame's total less the current row | It serves `sum` and `count` only, and for doubles not even those. |
| Aggregate each frame afresh | `EXCLUDE CURRENT ROW` over a whole partition, the usual "mean of the others", would be quadratic. |
| **A segment tree of partial states** | Every aggregate can already merge states, since it runs distributed. A frame is up to three ranges, and each range a few blocks, wherever its ends lie. |

To DataFusion such a call is one function of the whole partition, with its offsets, keys and filter among its arguments. All other frames keep
the operators that they had.

**The numbers.** `sum ... EXCLUDE CURRENT ROW` over one partition of 600,000 rows, in a debug build with optimized libraries, took 0.46 s of CPU for frames
of 10 rows, and 0.77 s for frames of 100,000. Without `EXCLUDE`, on the ordinary path, the latter took 0.58 s. The tree holds a whole
partition and does not spill. (It [does now](paged-frames.md).)

**What went wrong.**
- The test first compared 300 random frames with DuckDB, and failed now and then. For a `RANGE` that ends at `0 PRECEDING` and excludes ties, DuckDB gave six
  different answers in 60 runs, 50 of them ours. The test now computes the standard's definition itself.
- The new path at first also took a `RANGE` over times of day, by SQL's own `-`. That wraps around midnight, so 00:30 was outside its own frame. Trino has that
  very answer, or an internal error. Times now go by their nanoseconds.
