# One history, for a CTE too

## The problem
An independent check ran this on a calm cluster, and got no row in 24 runs of 40:

```sql
WITH t AS (SELECT k, avg(x) v FROM facts GROUP BY k) SELECT * FROM t WHERE v = (SELECT max(v) FROM t)
```

A sum of doubles depends on the order of its terms, and that on which shuffle block arrives first. The two mentions of `t`
were two executions, whose `v` differed in the last bit.

We had a test for exactly this trap, and it passed. The planner merged *equal* physical subplans into one stage, and in
our test both mentions read the same columns. Here the second reads only `v`. The optimizer prunes and filters each
mention for itself, so by the time that we compared them they were no longer equal. Correctness rested on an optimization.

## The options
| | |
|---|---|
| Compare subplans more cleverly, as equal but for columns and filters | Not built. It must undo whatever the optimizer did, and each case that it misses is a wrong answer. |
| Materialize every CTE that is named twice | Not built. It is right, but a filter on one mention no longer reaches the scan, and TPC-DS is full of CTEs that are read once for each year. |
| Make sums of doubles exact | It mends one source of four. Ties, `LIMIT` and `random()` remain. |
| **Decide in the binder: copy what is repeatable, and materialize the rest** | Chosen. A mistake in the list of what is repeatable errs towards materializing, which only costs time. |

Each mention is a scan of a `SharedTable` (`sql/plan/shared`). Before the optimizer runs, one that is repeatable is copied
to its mentions. Any other is optimized alone, loses the columns that no reader wants, and becomes one stage. The rules
for [volatile stages](volatile-stages.md) then keep it single through recovery.

## The other ways to evaluate one thing twice
Looking for the kind found more than CTEs.

| where | now |
|---|---|
| The optimizer copies a filter into each branch of a union, with the scalar subquery in it | An unrepeatable scalar subquery is materialized even if it is written once. |
| Unnesting reads the outer side twice: for its rows, and for its distinct values | The outer side is a shared subplan. |
| `NOT IN` reads its list twice: for the matches, and for the NULLs | So is the list. |
| A recursion runs its other inputs again in each round | Volatile ones are computed once, outside it. |
| CTEs that each name the last twice | A subplan of over 200 operators is materialized, repeatable or not, so the plan grows linearly. |

## What looks for it now
`harness/random_sql/unrepeatable.py` generates a subplan that is unrepeatable in one of several ways, mentions it twice with
different columns and filters, and counts the rows on which the mentions disagree. The answer must be 0, so it needs no
oracle. Of 100 such queries the old engine got 27 wrong and refused 21. `tests/test_subqueries.py` runs 332, and none is wrong.
