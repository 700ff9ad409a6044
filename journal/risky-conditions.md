# Conditions that may fail are checked twice

## The problem
`a JOIN b ON a.k = b.k WHERE CAST(a.v AS integer) > 5` failed here on a text in a row that the join drops, and Trino answers. The
optimizer had moved the condition to `a`'s scan. It was the one statement of Trino's 8,231 that gave an error other than a refusal.
Tables of keys and values, where a join picks the rows that hold numbers, are a common source of such queries.

## The options
| option | |
|---|---|
| Leave it above the join, as Trino does | Not built. Every row that the condition drops would be shuffled and joined first, and a condition on a dimension would give the fact table no runtime filter. |
| Drop a row on which it fails | A wrong answer, if the join would have kept the row. |
| Plan again, without the pushdown, after a failure | Pages may have been published by then. |
| Carry a column that says which rows failed | Not built. It would compute the condition twice for every row of its table, which is the worse case when that is the large one. |
| **Apply it early, where a row that fails passes, and again after the joins** | Chosen (`optimize/risky_conditions.rs`). |

The early check is `try` with another substitute, so it is exact for each row, and attempts stay repeatable. While the plan is
optimized both copies are plain calls that rules can look into. So `year(d) = 2024` still becomes a range, and an outer join an inner one.

## What is risky
Trino takes nearly every call for one that may fail. That would carry columns through the joins of most queries. We list the functions
that take any value (since [declared on each kernel](declared-failures.md)), which arithmetic on whole numbers does not. A function that the list lacks only costs time.
A risky equality of two tables stays as it is, since it may be the key of their join, and Trino computes keys for all rows too.

## What it costs
The late check runs on the joined rows. CPU milliseconds of the workers, at SF1 on a busy 32-core machine, for
`count(*)` of `lineitem JOIN orders WHERE CAST(substr(o_clerk, 7) AS integer) < n`:

| the condition keeps | 81ccc44, which checks once | twice |
|---|---:|---:|
| 5% of the orders | 34 | 58 |
| 99% | 54 | 250 |

The second is the worst case: the query does nothing else, and each order is checked for four more rows. `TRY_CAST` avoids it.

## Items of a select list
`SELECT revenue / orders ... ORDER BY orders DESC LIMIT 10` failed for a shop without orders, though the `LIMIT` drops it.

| option | |
|---|---|
| Compute the item after the `LIMIT` | Built, and undone in `89e35e97`. The sort carried the item's inputs, and wide ones ran a worker out of memory. It also put the work into one task. |
| Do so only if the inputs are narrow | Not by itself. Whether a query fails would depend on an estimate. |
| A second column that holds the failure, as in a scalar subquery | Not built. It computes the item twice for every row. |
| **Compute it once, as a row of its value and its failure** | Chosen (`optimize/risky_items.rs`). |

The row keeps the column's name, so sorts, windows and filters pass it on unchanged. The first operator that reads it raises the failure, and an
item above that reads it can be put off in turn. So one rule covers `LIMIT`, `OFFSET`, `QUALIFY`, `DISTINCT ON` and `FILTER`. It runs after the
others, which cannot look into a closure. It costs 16 bytes a row for each such item.

**That was too much where a sort or a window holds the rows.** So an item whose inputs have a fixed width, and take no more than its outcome, carries
a row of those instead. The same queries fail either way. An aggregate's `FILTER` keeps the outcome, which several calls can share.
These are milliseconds of CPU in three alternating runs of release builds, on 3 million rows and a loaded machine:

| | `e79e07d1` | outcomes | a row of inputs, written in SQL |
|---|---|---|---|
| `revenue - cost` and `price * qty` beneath `QUALIFY row_number() ... = 1` | 858 to 1,054 | 1,341 to 1,533 | 971 to 998 |
| One item beneath `DISTINCT ON` | 642 to 662 | 962 to 1,000 | not timed |
| Four items beneath `OFFSET 1000000` | 994 to 1,077 | 1,772 to 2,492 | not timed |
| Three items beneath `LIMIT 10` | 49 to 123 | 49 to 126 | not timed |

## Keys within an `OR`
A large join on `a = b OR (guard AND risky = c)` becomes a hash join for each alternative, and a key is computed without its guard.

| option | |
|---|---|
| Try every pair if a key may fail | All arithmetic on whole numbers may, so `a.n + 1 = b.n` would never end on large tables. |
| Compute the key only where its own side's conditions hold | Misses a guard on the other side, on both, or in an earlier alternative. |
| Take a key that fails for NULL | Gives rows where the same query over small tables fails. |
| **Both of the last two, and a join of the rows whose key has failed** | Chosen (`optimize/alternative_keys.rs`). |

That join applies the conditions in their order, so it fails or gives no row. It costs one more scan of each side. It tries pairs only for a row that
fails and that only a condition on both sides guards.

## Wrong guesses
- **That `n <> 0 AND 10 / n > 1` failed too.** We built kernels for `AND` and `OR` that gave each operand only the open rows, and their tests
  passed. They also passed on the build before: DataFusion tries an operand again on those rows. The kernels were removed (they are in "A condition that
  may fail sees only the rows that need it"). What remains is the order of a filter's conjuncts, and that a NULL decides as false does.
- **That the first tests over tables showed anything.** Eight of nine passed on the old build. In the joins among them, a runtime filter presumably pruned the file with the bad row.
  With the bad key in every file, six of six queries with joins failed there. Three of those shapes then failed on the new build too, and were mended:
  a condition on two of three tables, the conditions that DataFusion derives from an `OR`, and `EXISTS`.
