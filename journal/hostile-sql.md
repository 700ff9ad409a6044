# SQL that ends a node

## The problem
Recovery makes a crash contagious. A client that gets no answer sends its query to the next coordinator, and an owner
that loses a worker sends the task to the next worker. So one short text that ends a process can end all of them, and
nobody need mean any harm.

## Options
| option | verdict |
|---|---|
| A deadline on planning | A thread cannot be stopped, so it frees nothing. And a coordinator that was merely frozen would refuse a good query. Not built. |
| Plan in a child process with a memory limit | The general cure. Planning reads the catalog's caches, which would have to move or be copied. Not built; it is the next step. |
| **Count, before the work is done** | Chosen: limits on the text, on its tree and on the plan (`sql/src/limits/`), and on what a function is about to make (`limits/functions.rs`). The same text always gets the same answer. |

Planning also runs on threads of its own with 256 MiB stacks, apart for each class, so a slow plan holds up neither the
scheduler nor the dashboards.

## The first search
25 shapes, each in three sizes: nesting of every kind, long lists, giant strings, and `WITH` queries that each use the one
before twice. It led to limits on cubes, nested subqueries, columns, digits and the depth of types. Then all 25 passed.

## The second search
24 new shapes, written by asking what multiplies. Seven got through, each in at most a few kilobytes except the last. A
node counted as dead if it passed 4 GiB.

| shape | what happened | now |
|---|---|---|
| `encode(encode(...'x'...))`; the same with `to_char`; with `array_to_string` | Folded while planning, and the coordinator died | Not folded once an argument passes 1 KiB, and refused at 256 MiB |
| A NULL cast to a list of fixed size 10⁹ | The coordinator died | At most 4,096 |
| `approx_percentile_cont(x, 0.5, 10¹⁵)` | One allocation of 16 PB aborted the worker | At most 10,000 centroids |
| `nvl2` or `CASE` in the condition of another | Planning doubles with each: 0.3 s at 12 deep, 1.8 s at 16 | At most 12 deep |
| 4,000 window functions | Still planning after 20 s | At most 1,000 |

The centroids showed the contagion. With replacements starting at once, two such queries killed over 250 workers in a minute,
because a lost worker uses no retry budget. That is right for reclaims and wrong for poison, so such a query is now
[slowed down](poison-tasks.md).

A third search called 196 functions with every mix of ordinary and extreme arguments, 40,376 queries in all. No node died.

## Wrong guesses
- "A small factor is harmless." `replace` was bounded only if it could grow a text more than 16 times. A factor of two,
  nested 40 deep, is a terabyte.
- The first mend stopped folding at 256 KiB, and the test passed in 108 s. DataFusion names an expression by printing
  it, constants and all, again at every level. At 1 KiB it takes seconds.

The list is of what we found. Each new search found more, so it is surely not complete.
