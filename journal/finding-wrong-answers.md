# Finding wrong answers

## The problem
TPC-H and TPC-DS passed, and they use little of SQL. We expected the remaining mistakes in our own code: the cut into
stages, and the hand-made scan, shuffle, join, sort and GROUP BY. That guess was wrong. All of those below were
DataFusion's.

## Four ways to look
| way | tried | wrong answers found |
|---|---|---|
| DataFusion's own corpus, against DataFusion on one thread | 8,500 queries | none |
| Intricate random queries over tiny tables, against DuckDB | over 45,000 | `INTERSECT ALL` and `EXCEPT ALL`, at first; later filters beneath totals, and false keys |
| Plain random queries over large tables, against DuckDB | about 7,000 | 0.0 and -0.0 |
| Queries written by hand at an optimizer's known weak spots, against DuckDB | about 450 | all the rest |

The corpus shows that spreading a query changes nothing, and it cannot see a mistake that its oracle shares. We might have
compared with the answers written in it, but those are DataFusion's too, and assume data that the crate lacks. The tiny tables
never left an operator's first batch, so the large ones were added, with ranges that just fit a packed width or just do not.
The hand-written queries were by far the best use of time: a generator finds only what its grammar can say, and ours could
not say `USING`.

## Wrong, and repaired
| query | what happened | now |
|---|---|---|
| `a LEFT JOIN b USING (k)`, and right and full joins | `*` took `k` from the table first in the alphabet, and a bare `k` from the left one, so unmatched rows lost their keys. | Written out as `ON`, in the syntax tree. A plan cannot tell `k` from `a.k` any more, nor hold both. |
| `WHERE x = 'b'` over a union of labelled totals | The false condition went beneath the other branch's `count(*)`, which gave a row of 0. One random query in 10,000 met it, by way of `ON NULL`. | Filters stay above totals. |
| `GROUP BY` over a join with a grouped subquery | The subquery's key was taken for a key of the result, so a later `GROUP BY` or `ORDER BY` lost a column, or a `DISTINCT` was skipped. A common shape, and yet it took over 40,000 random queries. | DataFusion is shown no keys at all. Wiping them only in the optimizer would have been worse: the binder adds `GROUP BY` columns on the same belief, and the two mistakes often cancelled. |
| `delivered - shipped > INTERVAL '3' DAY` | Never true: days were compared before nanoseconds. | Both sides are put in one form. |
| `a_date + INTERVAL '12' HOUR` | The hours were dropped. | A timestamp. |
| `extract(hour FROM a - b)` | 99 for four days and three hours. | 3. |
| `x > ALL (SELECT max(...) ...)`, correlated | True where nothing matched. | A scalar subquery, or refused. |
| `INTERSECT ALL`, `EXCEPT ALL` | Kept all copies or none. | Copies are numbered. |
| Windows and `count(DISTINCT)` over floats | 0.0 and -0.0 were two keys. | Keys are given the same bits first, in sorts too. |
| `round` and moving sums of doubles | See [exact-arithmetic.md](exact-arithmetic.md). | |

The first random queries also made DataFusion fail on `sum(x)` beside `sum(CAST(x AS bigint))`, and on a correlated `IN` whose
value has the name of a column. Both are repaired by giving names.

## Differences that were not ours
- DuckDB pruned row groups by the bounds of floats, and lost their NaNs. The oracle now tells it that there may be some.
- In a union of decimals of 38 digits, DuckDB keeps the smaller scale and rounds. The generator no longer makes those.
- Fourteen of the corpus's window queries differed because our made-up rows had ties where its real ones have none, or under a
  `LIMIT` without an order. We removed the ties, and check such a `LIMIT` against all the rows that it may choose from.
- Fifty differ by dialect or release. Each is pinned to the answer that we looked at, so that the list excuses nothing else.

## Left
The false keys were found by what was meant to be the last run, of 13,500 queries. It also had two failures with an error,
which are in [docs/sql.md](../docs/sql.md#known-defects) with the small wrong answers that we know of. Each new kind of query
that we tried found something, so there will be more.
