# Reading what our libraries have fixed since our versions

A top N and a recursive `UNION` gave wrong rows for reasons that DataFusion had already published, and mended on its main
branch. Its 56 branch was cut on 2026-11-03, and few later fixes were carried back. 56.1.0 was still the newest release.

## The top N
| option | verdict |
|---|---|
| Patch or vendor DataFusion | A fork to keep up, for three lines |
| Push no threshold where keys nest | Avoids a shape, and loses the scan's skipping for it |
| Give the filter the keys' columns as its children, in place of the keys | Right, but the pushdown could no longer see that a key is random |
| Compute the keys beneath the top N, in each task | Written first. It mends the pushdown, but the final top N still draws a random key anew. |
| **Compute the keys in the planner, beneath the partial top N** | Chosen. A full sort already did so. It mends [the lost rows](bugs/sql/exec-top-n-by-nested-keys-loses-rows.md) and [a biased sample](bugs/sql/exec-random-top-n-is-biased.md), and computes each key once. |

The test checks that the threshold still reaches the scan. No time was measured. One thing is lost: the few rows that are
kept for reuse beneath a top N now include its computed keys, so they do not serve a query with other keys.

## What we run of the libraries
| kind | theirs |
|---|---|
| Logical rules | Those in `RULES` of `crates/sql/src/optimize/mod.rs`, some behind `optimize/patches/`. Not their SQL planner, type coercion or decorrelation. |
| Physical planning | The planner for one partition, `remove_unnecessary_projections`, and in each task the pushdown of dynamic filters. No rule on sorts, limits, distribution or statistics. |
| Operators | Projection, filter, limit, top-k, unnest, series, the rounds of a recursion, nested loop, cross and `ASOF` joins, hash joins within one task, the sort-merge join of a huge key, and aggregates that [ours](../docs/internals/planning.md#which-operators-are-ours) do not take |
| Expressions | Comparisons, `AND`, `OR`, `CASE`, `IN`, `LIKE`, some casts, the simplifiers, pruning predicates, and their protobuf encoding. Nearly all functions are ours. |
| Accumulators | `count`, `min`, `max`, some of `sum` and `avg`, and the table of groups for keys that we do not pack |
| Arrow | Selection, comparison, sort and cast kernels, the row format, IPC |
| Parquet | Footers, page headers, statistics, the decoder of nested and unusual columns, and the writer |

## The reading of January 2027
Read by title, and by description or test where the title touched that list:

- DataFusion's main branch from the cut to 2027-01-02, 717 commits, and those of about 600 open pull requests that speak of a fix.
- The main branch of arrow-rs from 60.3.0 to the same day, and its open pull requests that speak of a fix.
- Three searches of the issue trackers for wrong results, which gave only older reports.

About 140 queries were written from those, and run on `e79e07d1`, in one task and spread, over 200,000 rows. DuckDB or a stated answer judged them.
Numbers are those of the projects' pull requests.

| outcome | DataFusion | arrow-rs |
|---|---|---|
| **Showed, and mended** | 27118 [top N](bugs/sql/exec-top-n-by-nested-keys-loses-rows.md); 27556 [recursion](bugs/sql/exec-recursive-union-loses-rows.md); 28947 [random keys](bugs/sql/exec-random-top-n-is-biased.md) | 12967 and 13003, [required structs](bugs/tables/tables-required-struct-in-a-null-element.md) |
| Showed, and left | 27819: `round(3e0, -400)` is NaN, but that function is ours, and follows Trino's formula | 12288: a decimal padded beyond 16 bytes is refused, as PyArrow refuses it. 12958: a zone that only PyArrow's schema names is read as UTC, at the right instant. |
| Tried: simplifiers and expressions | 26151, 26927, 27302, 27454, 27471, 27742, 27823, 27856, 28286, 28375, 28424, 28511, 28765 | 12049, 12286, 12477, 12609, 12965 |
| Tried: rules and planning | 26281, 26634, 27076, 27113, 27117, 27222, 27767, 27837, 27945, 28248, 28289, 28436, 28513, 28515, 29002, 29025 | |
| Tried: orders, limits and dynamic filters | 24818, 26967, 27000, 27423, 27430, 27522, 27532, 27892, 28195, 28406, 28794, 28926 | |
| Tried: joins, aggregates and windows | 26784, 27313, 27780, 27786, 27799, 28183, 28551, 28730, 28733, 28780, 28787, 28837, 28858, 29020 | |
| Tried: pruning and Parquet | 26982, 27283, 28305 | 11864; 12976, with a page of no values before each |
| Tried, though the code is ours | 26874, 26942, 27133, 27790, 27802, 27840, 28032, 28541, 28631 | |
| Read, and not tried | 27501 needs two texts with one 64-bit hash, and panics. 28483 needs a second partition. | 11259 and 12997 need gigabytes of text in one array. 12480 can give a page index that we write a wrong order, if it cuts texts within a character; we do not search by it. 12843 was mended here already. |

What is listed only as tried gave the right answer. Most of those stop at a defence that was there: tasks are told of no order, no plan
rests on a functional dependency, random conditions stay where they are written, and floats are made canonical before they are keys.
So the three that got through were all in run-time code that tasks use unchanged, and that is where to look first next time.
