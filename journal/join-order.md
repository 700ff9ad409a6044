# Join order, and totals before joins

The design of the search is read from the code. The figures were measured afterwards (and before keys were hidden from
DataFusion, see [finding-wrong-answers.md](finding-wrong-answers.md)), with a build that could switch each
part off: scale 10, warm, CPU seconds of all nodes on a busy 32-core machine. They are good to about 15% for a suite, and
less for one query.

## The problem
DataFusion joins in the order of the `FROM` clause, and builds its hash table on whichever table was written first. Here the
left side is also the one that runs first, is broadcast and makes the runtime filter, so a bad order moves whole fact tables.

## Options
| TPC-H | all 22 | q05 | q07 | q09 | q10 | q17 | q21 |
|---|---|---|---|---|---|---|---|
| As written | 69 | 4.0 | 5.5 | 5.1 | 6.4 | 7.3 | 11.0 |
| As written, with the smaller side on the left | 33, 35 | 0.7 | 0.6 | 6.1 | 6.2 | 0.6 | 2.5 |
| **The cheapest tree** | 27 | 1.3 | 0.7 | 2.0 | 2.8 | 0.7 | 1.9 |

Most of the gain is in choosing sides. The search adds a threefold gain on two queries, and seems to lose on q05.

It is dynamic programming over up to ten relations, and greedy beyond that. Left, semi and anti joins take part, as relations
that must come after those which their condition names. A join without keys is the last resort whatever it seems to cost,
since an error in its estimate is squared. Estimates come from Parquet footers alone: bounds, NULL counts and the sizes of
dictionaries. There is no `ANALYZE`, as other writers change the tables. A wrong estimate costs less than it might, because
broadcast or shuffle is decided later, from real sizes.

## Totals before a join
A total by a customer's name and address can first be taken by the customer's key. The rule applies to four of TPC-DS's 99.

| two runs each | q04 | q11 | q22 | q74 |
|---|---|---|---|---|
| Without | 9.2, 9.3 | 5.9, 6.0 | 11.3, 12.8 | 3.4, 3.7 |
| With | 11.2, 10.2 | 5.5, 5.5 | 1.5, 1.3 | 3.8, 3.6 |

We expected it to pay on all four. It pays on one, eightfold, and costs q04 a little. It stays for that one shape, a rollup of
many facts by a wide dimension.

The first draft had a bug that no benchmark showed: it computed `sum(price / items)` for rows that the join would drop, so a
zero there failed a valid query, and so could a partial sum of `bigint`s. Now only expressions that cannot fail are moved,
and partial sums are widened. Random queries reach the rule about once in 600, so we also ran 3,300 with its thresholds off.

## A CTE that was computed twice
q23 ran its two costliest scans twice. Equal subplans are found by their encoding, and DataFusion gives each `min`, `max` and
top-k a dynamic filter with a number of its own. Those numbers are now left out.

## TPC-DS as a whole
Against DuckDB on the same 16 cores of the busy machine, one run, before the new join, sort and window operators: 28.0 s against
17.9 s, with q23 the worst at 5.0 times. A later run, on a machine so loaded that both were three to five times slower, gave 2.6
times, and 10.4 for q37; one of DuckDB's queries was interrupted in it. With keys hidden, all 99 were still right, and the CPU seconds of
the first pass had not grown: 201 after 207. Quiet figures belong in
[speed-until-0.2.md](speed-until-0.2.md).
