# Any subquery becomes joins

## The problem
DataFusion has a rule for each of a few shapes of correlated subquery, and refuses the rest. Three of our
[earlier wrong answers](finding-wrong-answers.md) were in those rules. Once we had a generator of arbitrary
correlations, the old engine refused or failed 193 of its first 300 queries.

## The design
The binder unnests each subquery as it meets it, innermost first (`sql/plan/subquery`). DataFusion never sees a correlation.

- **The general method** is Neumann and Kemper's. The *domain*, the distinct values of the outer columns, is pushed down
  through the subquery, and each operator on the way works for each value apart. A `LIMIT` becomes a `row_number`.
- **Lifting conditions** comes first, where it leaves nothing correlated behind. The general method reads the outer side
  twice and joins the domain back, and nearly every real subquery is correlated only by conditions in its `WHERE`.
  The paper gets there by simplifying afterwards. Not making the domain at all was less code.
- **An aggregate of no rows** is the classic mistake: `count(*)` must be 0 where no group exists. We ask each function's
  accumulator for its value of no rows, so there is no list to fall behind.
- **A scalar subquery without an aggregate** gets a count, which is checked after the join. Two rows are an error only for
  an outer row that asks for them.
- **`IN` and `ANY` can be NULL**, and a join says only yes or no. DataFusion's null-aware join needs all rows in one task,
  which is why `NOT IN` ran out of memory on 600 million rows. Now it is two questions: is there a match, and is there a
  NULL? The second joins a summary with at most two rows for each correlation key. Both spread like any other join.

## What went wrong
| | |
|---|---|
| Each subquery of a `SELECT` list took its domain from the plan so far, which held all earlier subqueries, and the domain was copied to each leaf | A query of 2,500 characters could not even be explained in 20 s by an unoptimized build. The domain now comes from beneath the earlier joins, which keep every row, and is materialized. |
| We took a hanging test for a slow oracle, and wrote a bound on SQLite's steps | SQLite needed 20 ms a query. The coordinator was panicking, called that retryable, and the client retried for ever. |
| That panic | To see whether a predicate rejects NULLs, the optimizer evaluates it on a column without a type. Our kernels trusted the binder's types. They check them now. |
| The deep plans overflowed the coordinator's stack | The first step of planning had a large stack, and the later steps had not. |
| The domain, and the summaries for `IN`, `ANY` and `EXISTS`, made one value of 0.0 and -0.0 | An independent check found `1 / x` wrong for one of them: DataFusion groups and joins the two as equal. Values that hold floats are now grouped and joined there by their bits. |
| SQLite and we disagreed on an outer column beneath a full join | DuckDB agreed with us, and so does working it by hand. The test asks DuckDB when SQLite disagrees. |

## The check
SQLite is the oracle, because it runs a subquery again for each row and so shares no method with us. Trino refuses most
of these queries. `tests/test_subqueries.py` runs 1,000, and 2,000 more were run once. None differs.

## Refused, by name
A recursive CTE or an ASOF join that refers to an outer query, and `ROLLUP`, `CUBE` or `GROUPING SETS` over rows that
depend on one.
