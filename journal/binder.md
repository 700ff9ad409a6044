# A binder of our own, and what became of the repairs

## The problem
DataFusion turned SQL into a plan, and 2,733 lines in 28 files of `repair/` rewrote or refused the shapes that it got
wrong. Every search for wrong answers found more, and each became another file. The causes were few, though. DataFusion
knows a column by its text, so two different things with one text become one. It adds casts by rules of its own, later, and
leaves them out of that text. And it turns only some subqueries into joins. A repair saw the plan after the meaning had
been lost, and had to guess it back. Besides, the port said Trino and the answers were not Trino's.

## The choice
| option | |
|---|---|
| Go on repairing | It did not converge. |
| DataFusion's hooks for planning expressions and types | Not built. They change what an operator means, but not how names are found or columns named, which is where most repairs were. |
| Our own optimizer too | Not built. Its rules for pushing down and simplifying are most of what we use DataFusion's front end for, and nearly all are right on a plan without ambiguity. |
| **Bind names and types ourselves, and hand DataFusion a plan with nothing left to infer** | Chosen. About 3,700 lines in `sql/bind`, and 1,800 in `sql/plan` for [subqueries](subqueries.md) and [CTEs](one-history-for-ctes.md). |

Three rules do the work.
1. **Every column has a name that is unique in the query**, as `orders#1.price` and `total#7` are. What SQL calls it is kept
   beside the plan.
2. **Every cast is written out.** Only one that loses nothing and cannot fail becomes DataFusion's `CAST`, which its
   optimizer may move. Any other is [a kernel](functions.md) that no rule looks into.
3. **A comparison stays DataFusion's own, with a bare column on one side wherever it can.** That is what prunes files, feeds the
   estimates and becomes the key of a join. `n < 2.5` over integers becomes `n < 3`, and the column is not cast.

DataFusion's analyzer no longer runs. Its optimizer's rules are listed one by one, by type, in `optimize/mod.rs`. A rule that
is renamed stops the build, and a new one is not used until somebody has read it.

## What became of the repairs
| the repairs of | now |
|---|---|
| Names: `namesakes/`, `hidden_casts`, `using/` | Gone. Scopes and unique names leave nothing to confuse. |
| Subqueries: `correlations`, `having`, `subqueries` | Gone. DataFusion never sees a correlation. |
| Types: `date_defaults`, `far_dates`, `spans`, `span_products`, `text_numbers`, `time_formats`, `patterns` | Gone. Each is now a type rule or a function. |
| Equality: `keys/`, `multisets`, `range_keys` | Part of binding. One function gives the form in which equal values have equal bits. |
| `refusals` | Gone. What we do not bind is refused by name where it is read. |
| `false_keys`, `pushdown`, `wire` | **Stay**, as `optimize/patches`: 200 lines with their tests. They are defects that a correct plan still meets. |

Each patch has a test that shows the defect in DataFusion alone, and so fails once the patch is needless. So has
`single_distinct.rs`, which stands in for a rule that passes over our named aggregates.

## What it cost in speed
We compared plans and CPU seconds, query by query, with the first version. **The guess was** that explicit casts and opaque
kernels would break pruning, runtime filters and join order. They broke none: by their operators, their rows and the bytes
scanned, all 22 plans of TPC-H were the same as before. What had broken was elsewhere.

| lost | why | mended by |
|---|---|---|
| Equal subplans were no longer computed once | They were recognized by their encoding, which has the columns' names | Comparing them without names (`plan/anonymous.rs`) |
| The same, for subplans with a scalar subquery (TPC-DS q58) | The subqueries had other numbers | Comparing the subqueries themselves, in the order of their use |
| q39 took six times the CPU | Its CTE has a `stddev`, so it is materialized, and lost both readers' filters | Each column that all readers restrict gets the `OR` of their conditions (`shared/demand.rs`) |
| q45 had a needless nested loop | It told a NULL from a false `IN`, for a filter to which they are the same | A rule that drops a mark join whose mark nobody reads |

| CPU seconds, warm, on 2 workers of a busy 32-core machine | workers, before | after | coordinator, before | after |
|---|---:|---:|---:|---:|
| TPC-H SF1, the least of 3 runs of each query | 1.34 | 1.30 | 0.26 | 0.21 |
| TPC-DS SF1, before the last three repairs, the least of 2 | 7.77 | 8.35 | 2.08 | 1.70 |
| TPC-DS SF5, after them, the least of 2 | 28.5 | 28.1 | 2.20 | 1.80 |
| The small query, in milliseconds, the median of 200 | 11.3 | 11.2 | 7.2 | 5.8 |

Single queries with the same plan differ by up to 40% on such a machine, so only the totals say anything. The last two rows also have
other changes of the same days in them, to the scan and the shuffle. In Trino's own texts, over its tiny tables, 119 queries have
Trino's answer, and two divide by zero in both engines.

Four queries of TPC-DS have lost a runtime filter on the rows of a shared stage. They had it by luck, since a projection
that only renamed columns stood between. q59 has another join order, since a subquery's alias is no longer a barrier.

We later compared each query with 81ccc44 again, at SF1 on a busy machine, the two builds in turn. TPC-DS took 1.01 times the workers' CPU and
0.89 times the coordinator's, and TPC-H 0.93 and 0.88. Two earlier runs on TPC-DS, before other changes, gave 1.07 and 1.09 for the workers. The bytes scanned and shuffled and
the rows between stages are within 1.1% in total, or fewer. The lost filters (q1, q30, q65, q81) cost nothing that we can measure, and q59 took 1.02 to 1.21 times
as long: its estimates cannot know that a week has seven days in one year. We left both. q39 takes 1.2 times the CPU, since its CTE is now materialized.

## What it cost in SQL
Of DataFusion's own corpus, 8,476 queries had DataFusion's answer before. Now 5,798 have its answer or Trino's. Most of the
others name Arrow's types (1,318), or DataFusion's own functions such as `array_slice` (526). Intervals of months and of days
are two types now, and cannot be compared. `UNION BY NAME` and the names `column1`, `column2` of `VALUES` are gone.

Later, `UNION BY NAME`, the names `column1`... of `VALUES` and ten array functions were restored, which made that 6,037,
with 1,141 refusals. Simply naming the columns of `VALUES` would have changed Trino's `_col0`, and hidden an outer query's
`column1`. So those names are tried only after all others. [Later still](extensions.md), most of the rest followed.

That corpus still paid for its upkeep. Trino cannot judge an extension, and five had silently changed their meaning: an
aggregate's `IGNORE NULLS` was ignored, `array_append` of a NULL lost the array, `INTERVAL '5' nanosecond` was five seconds with
an alias, `%Z` skipped its zone, and an `unnest` of an `unnest` lost the rows of one beside it. Our old cases found two more:
`1 << 63` was 0, and `%S.%f` read `01.5` as a second and five nanoseconds.

## What the next upgrade of DataFusion will cost
We have not done one since, so this is a forecast. Its parser, its planner for SQL, its analyzer and its coercions can change
freely. What remains to be done:

| | how we would notice |
|---|---|
| Follow the structs of logical plans, which the binder fills directly, and the messages of `datafusion-proto` | The compiler |
| Read the changes to the 16 rules that we use, and any new ones | Nothing forces it. The random queries, against DuckDB and Trino, are the net. |
| Delete the patches that have become needless | Their tests fail |
| Look for new places where an encoded operator holds a column's name | `shapes::a_cte_is_computed_once` and its neighbours, for the common operators. Elsewhere a subplan would only be computed twice. |
| Check that its window and aggregate functions keep their names, by which we recognize them | The tests of plans' shapes fail. An unknown name is slow or volatile, and never wrong. |
