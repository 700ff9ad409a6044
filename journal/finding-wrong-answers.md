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
| Queries aimed at an optimizer's known weak spots, against DuckDB | about 450 | all the rest |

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
- Fifty differed by dialect or release, and the repairs below added 18. Each is pinned to the answer that we looked at, so that the list excuses nothing else.

## A second search
The false keys were found by what was meant to be the last run, of 13,500 queries. So we wrote about 1,100 more, one to
a line, and ran each against DuckDB shuffled, broadcast and as one task. The commonest of the finds come first.

| query | what happened | now |
|---|---|---|
| `(SELECT count(*) ... WHERE CAST(e.moment AS date) = a.day)` | The subquery was grouped by the moment, so outer rows were repeated: 195 for 120. | Its side of the equality is computed first. Other expressions, which were refused, work too. |
| `EXISTS (... m JOIN n ... WHERE m.k = a.k AND n.k = a.id)` | Both were passed up as `k`, and taken for one column. | They get names of their own, but only where names can clash, so no plan of TPC-H or TPC-DS changed for it. |
| `(row_number() OVER w - 1) / 4` | Ranks were unsigned, so this had a fraction, and a difference of ranks overflowed. | Cast to `bigint` in the syntax tree. The search for "the first rows of each group" had to learn to see through the cast. TPC-DS q47 and q57 gained a stage. |
| `percentile_cont` | Right to six digits only. | See [exact-arithmetic.md](exact-arithmetic.md). |
| A join on rows that hold NULLs, as one task | The join's dynamic filter dropped rows that match: all 1,668 in one case. Only the run as one task showed it. | No dynamic filters beside a nested key. |
| `(k, id) < (7, 1)` | True where `k` is NULL. We had listed that as dialect, but neither the standard nor DuckDB agrees. | Written out pair by pair. |
| `x = ANY (list)` with a NULL in the list | False, not NULL. | `NOT (x <> ALL (list))`, which was right. |
| `s ~ 'x\\y'` | Became a `LIKE`, where the backslash escapes. | The pattern is put in parentheses, which keeps it a regular expression. |
| A date plus an interval from a file; `extract` from a difference that had met an interval | The hours were dropped; the days were 0. | As for other intervals and differences. |
| `to_timestamp` with `%S.%f` | `01.5` was a second and five nanoseconds. | A fraction. |
| `WITH ROLLUP`, `round(sum(x)) OVER ()`, `RANGE 6 PRECEDING` over dates, `to_char(t, 'YYYY')`, a format with only an hour, and more | A part was ignored or misread. | [Refused](../docs/sql.md#what-is-refused). |

Outer joins with filters, grouping sets, set operations, `FILTER` and decimals gave no wrong answer this time.

### One rule for floats and intervals
Arrow compares both by their bits. We had mended that place by place, and left bare columns alone so that filters would still
prune files. That was a wrong belief: we never prune by the bounds of floats. There were two ways to finish:

- Give every NaN the same bits where it is made. That means the scan, every operator and every aggregate, and it does nothing for
  intervals, since 40 days must stay 40 days.
- **Give a value its plain form where it is compared.** One list of such places serves both types. Joins and groups are done
  after the optimizer, which by then has made them of `DISTINCT`, set operations and subqueries.

DuckDB could not be the oracle for `greatest` of intervals: it makes the same mistake.

### A sort that ran out of memory by spilling
A sort after a window failed on 300,000 rows with 700 MB free. Each retry spills at a lower size, and each failed all the same:
at 314, 135, 46 and 45 MB. Its batches all pointed into the same strings, which DataFusion's sort counts once as they arrive, but,
it seems, once for each batch as it spills. A higher floor in the pool would only have moved the failure. Batches are now cut loose
from shared strings before that sort sees them, and the query passes. Our own sort, which runs first where it can, is unchanged.

## What lies above a correlated total
A further search made up correlated subqueries, `LATERAL` joins, window frames, set operations and outer joins. All the wrong
answers that it found had one cause. Where nothing matches, DataFusion works out what the missing row of totals would have
given, and it does that rightly only through projections.

| query | what went wrong | now |
|---|---|---|
| `(SELECT max(i) ... WHERE s.k = m.k HAVING count(*) < 2)` | The `HAVING` was ignored. | It becomes a `CASE` around the value. |
| The same with `count(*)`, or in `EXISTS`, and a `HAVING` that is constant or holds a subquery | NULL for 0, and false for true. | Likewise; with a subquery, refused. |
| A total with `HAVING` under `LATERAL` | Rows that it should drop were kept. | Refused. |
| `EXISTS (SELECT unnest([count(*), 5]) ...)` | False where nothing matched. | Refused. |

One difference was DuckDB's: with the same key in `PARTITION BY` and `ORDER BY`, its `RANGE BETWEEN UNBOUNDED PRECEDING AND 0
PRECEDING` leaves out some of a row's peers.

## What dashboards write
The next search ran each query as one task, distributed, and with nothing broadcast, over 40,000 orders. 2,400 generated
chains of CTEs (groups, `ROLLUP`, windows with frames, the first rows of each group, paging, outer joins, unions) gave no
wrong answer. 824 queries that were written one by one gave these, the same in all three runs. Most are about names: DataFusion finds a
column by its name, and our generators had given every subquery an alias.

| query | what went wrong | now |
|---|---|---|
| `SELECT x AS y, count(*) AS x FROM (SELECT ...) GROUP BY 1 ORDER BY 2`, where the subquery has no alias | The column `x` and the alias `x` were taken for one, so the rows were sorted by the other column. Likewise in `HAVING` and `QUALIFY`. | Every subquery gets an alias. |
| `EXISTS (SELECT 1 FROM (SELECT id FROM o ...) WHERE id = o.id)` | `o.id` meant the inner `o`, so it was always true. | The same repair. Four of the corpus's queries rely on that leak, and are now refused. |
| `GROUP BY k, CAST(k AS VARCHAR) ORDER BY k` | Sorted by the text, whose name leaves out the cast. | Of the keys and aggregates that would share a name, all but one get a mark, which the optimizer removes. |
| `DISTINCT ON (1)`, `ROLLUP (1)`, `ORDER BY (1)` | The number was a constant: one row, no NULL in the total, no order. | A position. |
| `a_text = 0.1` | True for `0.14`: the text was rounded to one place. DuckDB does that too. | Compared with 38 places. Where the result would be rounded, refused. |
| `max(i) AS "min(t.i)" ... ORDER BY min(i)` | Sorted by the alias. | Such a key is computed under a name of its own. |

Some valid queries that failed now work: `sum(i) AS i ... ORDER BY sum(i)`, aggregates that differ only in parentheses or a
subquery, an interval times an integer, `coalesce(a_date, '9999-12-31')`, `GROUP BY ()`, and `grouping` of a cast, which an
earlier repair of ours had broken.

## Frames at the edge of a type
Writing our own window operator meant reading DataFusion's. Where a key plus a `RANGE` offset overflows, it runs the frame to
the edge of the partition, which takes in the rows whose key is NULL. A `tinyint` of 120 with `10 FOLLOWING` is enough.
Partitioning by `key IS NULL` would be right only for frames with two bounded ends. So integer keys are widened, a time that
would overflow is an error, and a key without arithmetic is refused.

## After writes, views and access rules
An independent check read the changes that brought these, and then tried them on running clusters for half an hour.

| tried | found |
|---|---|
| 60 pairs of a type and a partition transform, with extreme values, each read back through some 50 predicates | A `uuid` partition gave an internal error, and is now refused. |
| 1,100 queries over Parquet of random encodings, page sizes and NULLs, against DuckDB; 25 odd Arrow types, read and written | A grouped `count(DISTINCT x)` was 1 where `x` has the type `unknown`, as a column of only NULLs from pandas does. |
| 1,900 queries over 500,000 rows that spill: sparse joins, runtime filters, large `DISTINCT`, frames. The older generators, with new seeds. | Nothing |
| 3,900 joins with conditions that may fail | No wrong rows. A join without keys can still fail despite an `OR` that guards its condition. |
| 590 queries over a file on S3 that was overwritten 57 times meanwhile | Nothing: one whole version, or `SNAPSHOT_GONE`. |
| About 150 statements, written one by one: views, time travel, listings, the restored syntax | The first four rows below |
| 550 probes of hidden columns, and of rows that a view leaves out | No hidden column. The last row below. |

| query | what went wrong | now |
|---|---|---|
| A view of `t AT TIME ZONE ..`, `timestamp(9)` or `char` | It was cast to its stored Iceberg types: another hour and day, and `c = 'a'` false. | Values keep their zone, digits and padding rule. |
| A view whose table was replaced | It took `INSERT`'s conversions, so 1.6 became 2, and a row's fields were swapped. | Stale, unless the type only widens. |
| `\|> ORDER BY x \|> SELECT .. \|> LIMIT 2` | Any two rows. | Refused. |
| `a[:2:-1]` | Empty: the missing end was taken for the first. | Refused. |
| `WHERE CAST(pay AS integer) > 0` over a view | The error named a value of a row that the view leaves out. A narrowing cast did not count as risky, a join without keys computed the late check before it joined, and `UNNEST` had no late check. | All three are mended, and no plan of TPC-H or TPC-DS changed for the first two. |

An error can still tell of such a row: an overflow says that it exists, and a cast that is compared with a scalar subquery names
its value if the view filters by `UNNEST` or at random. To list what is risky will never be complete. A real barrier would take
every condition from outside a view for risky, but for a short list, as PostgreSQL does. Hive, deletion vectors, OIDC and vended
credentials were only read.

## Left
No wrong answer that we know of, and [a few valid queries that fail](../docs/sql.md#known-defects). Every batch of new queries
found something, the last one too, so there will be more. Correlated subqueries and names are where we would look first. The
corpus's test allows 35 refusals, and we are at 34.
