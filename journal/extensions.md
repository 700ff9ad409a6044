# How much of DataFusion's dialect to keep

**The problem.** We had promised that what Trino rejects, and 81ccc44 accepted, would stay. But [our own binder](binder.md) refused 1,141
queries of DataFusion's corpus, where 81ccc44 refused 34.

## The options
| option | |
|---|---|
| Call DataFusion's function where we have none of that name | Not built. It would bring back its coercions and its errors, and types that SQL cannot name. |
| **Group the refusals by cause, and add what Trino leaves free** | Chosen: 387 are left, and 6,748 have the same answer where 6,037 had. |

| restored | how |
|---|---|
| Functions of arrays, maps, times and regular expressions, and their overloads | Tables of kernels, such as `nested/matching.rs`. An extension is tried only when no overload of Trino's fits. |
| `date_bin('15 minutes', ts)`, `make_date('2024', '1', '27')`, `'...' AT TIME ZONE` | One rule, in the place of many overloads: if nothing fits, as few text literals as possible stand for what they spell. |
| Slices, rows in braces, `~~`, pipes, unsigned types | The parser, which turns each into something that it had. |

## What was not restored
[docs/sql.md](../docs/sql.md#what-is-refused) has the list. The largest group, a value where Trino fails, looks harmless and is not:
`try` [makes every error an answer](conformance.md). Named arguments, `unnest` of rows and a few more conflict with nothing, and were only not built.

## What the corpus found
Of the queries that now ran, 41 had another answer than DataFusion's. Two were our mistakes: `quantile_cont(x, 0.75 ORDER BY x DESC)` ignored its
order, and `array_dims` of an empty inner array was NULL. One was DataFusion's: its `range` of dates stops a step early. The rest have Trino's
meaning in another part of the query, or are estimates, and are pinned in `harness/sqllogic/explained.py`.

We first gave `array_position` with a start Trino's 0 for no match, to agree with the call without one. That silently changed four queries that
Trino does not take at all. An extension keeps its old meaning.
