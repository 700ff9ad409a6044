# Our own join table

The design was reconstructed from the code and its history. The figures are new: two clusters of 8 workers side by side on a
busy 32-core machine, one with the table switched off by a patch. They are CPU seconds, the best of three warm runs.

## The problem
A broadcast side is the same in every task of a stage, and a worker may run hundreds of them. DataFusion's hash join builds
its table inside the operator, once for each task.

## Options
1. **Share only the fetched rows**, and let each task build. This is the "DataFusion's" column below.
2. **A table of our own that never changes once built**, with what has matched kept by each task. Built.

Integer keys are turned into one exact code, counted from each key's least value, so a match needs no comparison. If the codes
lie close, the table is an array. Other keys are hashed and compared.

| | DataFusion's | ours |
|---|---|---|
| 40 million rows with 10 million, even keys | 7.9 | 5.2 |
| the same, hot keys | 6.6 | 5.4 |
| TPC-H q09 | 3.8 | 2.8 |
| q03, q05, q13 and q21 together | 5.7 | 5.8 |
| TPC-DS q23 | 16.5 | 15.4 |
| TPC-DS q72 | **2.4** | **4.9** |

It wins where large tables are probed by many rows, and makes no difference where filters have already dropped most of them.

It loses q72, which probes two keys with 130 million rows. DataFusion's join hands the scan a dynamic filter, and ours has only
the runtime filters that the planner chose. That is the likely cause; we have not confirmed it.

With one round of tasks, as here, sharing saves little. It should matter when a worker runs many tasks of one stage, which we
have not measured.

DataFusion's operators still run joins on floats, joins without keys and those of a one-task query. After an attempt runs out
of memory, the retry joins by sorting.
