# Holding the SQL against Trino

**The problem.** An independent check ran 5,964 of Trino's own statements here, and 330 got another answer with no error. We
then replaced the parser, the binder and the functions. Each part had cases with a real Trino's answers, but their authors
had chosen them. Nothing said whether the whole was Trino's.

## Two checks that nobody here chose
**Trino's own statements** (`harness/conformance`): all that its documentation and tests spell out. Trino answers 8,231.

| | the same | luck | another type or name | refused by name | another error | silently different |
|---|---:|---:|---:|---:|---:|---:|
| The new front end, first run | 7,697 | 99 | 14 | 325 | 69 | 27 |
| Now | 7,780 | 114 | 0 | 336 | 1 | 0 |

The old engine had 3.9% the same, 41.6% with another type or name, and 6.1% silently different.

**Seeded calls** (`harness/random_calls`): each overload that either engine lists, each operator and cast, and each type as a key of
grouping, joining and sorting, with 12 rows of edge values. A scalar call runs over constants, over columns, and over one beside
the other, since those are three paths here. On the first run 23 of 1,556 calls differed.

## What they found
| found by | what | why our cases had missed it |
|---|---|---|
| statements | **`GROUPING SETS ((a), (b))`, where a subquery gives one column both names, made them one key.** | The binder knows a field by its column. That is right everywhere else. |
| both | `date_format` cut a zoned timestamp to milliseconds, where Trino rounds. | A comment said that Trino cuts. |
| statements | `RIGHT JOIN LATERAL` kept rows without a left row. `current_user` ignored the client's name. `x[1].a` was named `a`. | Nobody had thought to ask. |
| statements | A panic in planning, for `k % 2 = 0` above an outer join or `INTERSECT`. | The optimizer runs a condition on a NULL without a type, to see whether it rejects NULL. |
| calls | **With `NULLS FIRST`, Trino sorts NaN first too.** | Its manual does not say so. |
| calls | `TRY_CAST` of a literal read `'2024-02-29 12:30'` as a date. | Constants are folded by another path than columns take. |
| calls | A time with an offset, cast to a timestamp, got another day's date. | |

**`try` makes every error an answer.** We had two rules: an extension may turn Trino's error into a value, and a limit of ours may
turn Trino's value into an error. Beneath `try`, each is a silent difference. `try(CAST('2024-02-29T12:30' AS timestamp))` gave a
value for Trino's NULL, and a nanosecond timestamp of the year 1500 gave NULL for Trino's value. So a cast beneath `try` now takes
only Trino's texts, and a limit of ours is `NOT_SUPPORTED`, which `try` does not catch.

## What counts as luck
Of the first 27 differences, 14 were not ours: `row_number() OVER ()`, ties in `max_by`, a quoted `"rand"()`, a sketch's bytes, a map's order, and two
lists of equal rows that the comparison sorted differently. The cheap cure was a longer list of words that excuse a statement. But each such
word also excuses a real mistake beside it. So the check asks Trino again, over two copies of the tables with their rows in other
orders. A difference is luck only if Trino's own answer changes, and ours has the same columns and as many rows.

That look showed the comparison too lenient elsewhere. Any statement with `approx_` or `random` was excused, whatever its types and
numbers. Now the names and types must be Trino's, and an estimate within 10% of Trino's: three standard errors of the difference.

## When Trino is wrong
We copy what is consistent, however odd, since somebody's report rests on it. In `[\w-.]` the dash makes a range from character 0,
and an empty subquery of two columns is a row of NULLs. We do not copy what contradicts Trino's manual or depends on its plan, such as a
time that comes out a second early before 1970. [docs/sql.md](../docs/sql.md#where-the-answer-differs) lists those.

## Not done
- **Trino's estimates.** To match `approx_distinct` to the digit would raise the suites' strict figure from 94.1% to about 97%. It needs the tables
  by which its library corrects the bias, and would help nobody: for the 1,000 customers of the tiny TPC-H we say 1,000, and Trino 990.
- **Picoseconds** are 198 of the 336 refusals, because Trino's tests try every precision. No Parquet file holds them.
- **A cast that waits for the join.** Trino does not move a condition that may fail beneath a join, and we do. One statement fails for
  that. To keep such conditions above would join every row that a filter on `CAST(text AS date)` now drops. It was not built or measured.
  [Later it was.](risky-conditions.md)
