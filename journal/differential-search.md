# A search that reaches the optimizations

## The problem
`ORDER BY revenue - cost DESC, revenue LIMIT 10` gave wrong rows with default settings, after over 60,000 random queries had passed.
Those ran on tiny tables, or on splits so small that a top N's threshold never reached a scan. Nothing told us so: a search that passes
looks the same whether or not it has reached the code. `EXPLAIN ANALYZE` did not show skipped pages, Bloom filters, late decoding,
dictionary paths, reordered conditions, or a partial aggregate that gives up.

So each such optimization has [a name, a count and a switch](../docs/internals/optimizations.md), and the search fails if a count stays at zero.

## How code finds its switch
| option | |
|---|---|
| A parameter | The rules of `sql/optimize` are plain functions of a plan, and a scan's predicates lie five calls below its operator. Dozens of signatures would change, and more for each later optimization. Not built. |
| DataFusion's metrics | They reach neither the logical rules nor the stage planner, and have no switch. Not built. |
| Inferring it from the text of `EXPLAIN` | It shows what was planned, not what acted. Not built. |
| **A scope on the thread**, entered for each poll | `Optimization::X.fires()` at the end of a condition is all that a site needs. The profiler and `interrupt` find their state in the same way. |

The price: work on the I/O threads is outside the scope. A head start may therefore prefetch as if pruning were on, which changes no row.

The stage planner makes its choices again at each step and drops many, so counting where it chooses would count what never ran.
Its switches are at the choices, and its counts are read off each stage when that is defined.

Counts are stored by name, as a map that old profiles simply lack. The disabled set is in the keys of plans, results and partial results.
Otherwise the run without optimizations could be handed the very answer that it is meant to check.

## What the search needed
On one seed, with the counts as the guide:

| step | optimizations that never acted, of 41 |
|---|---|
| Tables of 0.9 to 3 million rows, and shapes drawn wholly at random; 100 queries | 7 |
| Shapes and their main variants take turns, and five joins each suit one strategy; 200 queries | 0 |

Wrong guesses on the way:
- That random joins of large tables would meet every strategy. A filter or an outer join usually changes the sizes, and with them the plan.
- That a pivot of ten distinct counts is stacked. Ten counts of an id each get their own groupings; of those tried, only a `double` was stacked.
- That `WHERE id < 1000` on a folder shows pruning in the scan. Planning has already dropped those row groups.

Page indexes and Bloom filters are read only for columns that no worker has cached, so lookups read hard-linked copies of the table.

## Does it find the known faults?
On `e79e07d1`, compared with DuckDB alone, seed 1 has 10 wrong answers among 193 queries: 5 top Ns and 5 recursions.
The first version found the recursions, but no top N in about 20 tries, and 4 in 80 when it ran only those. Later sort keys were seldom parts of the
first. They are now drawn mostly from those parts, as users sort by a calculated field and then by its inputs, and a quarter of all queries are top Ns, which are cheap.

With the switches but before the mends, it said of each wrong top N that it is right without `dynamic_filter`. The recursions were
wrong both ways, which is why DuckDB is needed too.

## Fresh seeds
| build | queries | wrong |
|---|---|---|
| With both faults mended, against DuckDB and the plan without optimizations; seeds 2000 to 2002 | 513 | 0 |
| `e79e07d1` against DuckDB, without the shapes `top_rows` and `recursion`; ten seeds | about 2,300 | 0 |

Four of the latter were refused, for a mistake of the generator's that is mended. On a release build, seed 1 took 4.4 minutes of CPU and 106 s
by the clock, in one run on an overloaded machine. Writing the tables takes 25 s of that CPU.

## What it does not reach
Spilling, tiny splits and all types at once stay with `tests/test_random_queries.py`, whose columns and predicates the search shares.
Not in it: a remote or contended store, faults, writes, nested types, and DataFusion's own rules, which have no switch.
