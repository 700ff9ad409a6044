# Planning stages from real sizes

The design was reconstructed from the code and its history (43a1839). The figures are new: 8 workers of 2 cores on a busy
32-core machine, so they are CPU seconds and counts, not times. "MiB between stages" is as Arrow, before it is packed.

## The problem
Broadcast or shuffle, and into how many partitions? Footers give a table's size, but after a filter and two joins a
guess can be far off. And a successor must carry on with the very plan that the outputs were made for.

## Options
1. **Let DataFusion plan for N partitions, and cut at its exchanges.** Least code. Its operators then count on siblings
   in the same process, which is where most of the [known traps](../docs/internals/planning.md) come from. Not built.
2. **Plan everything at acceptance, from guesses.** One ledger write. A wrong broadcast fails the query. Not built.
3. **Plan for one partition, and cut a step at a time.** Built.

## The choice
The plan is lowered to plain data once. Each step walks it from the root, defines the stages that can be decided, and
names those whose sizes it waits for. It remembers only the stages that it defined, so any coordinator can take the next
step from the log. A join's left side always runs first, and its real size decides the rest.

| TPC-H SF10 q03, q05, q08, q09, q17 | stages | MiB between stages | CPU s, warm |
|---|---|---|---|
| default | 25 | 40 | 5.0 |
| `--broadcast-bytes 0` | 45 | 1,271 | 8.8 |

The price is a ledger write and a barrier for each step. So whatever reads little runs as one task, with no step at all.

## What we got wrong at first
- **"Little" counted every column.** A dashboard tile that reads 2.3 MiB of three columns took three stages, because its
  row groups came to more than 8 MiB. Counting the share of columns read made four of the six tiles one task, from two.
  600 tiles now take 1,468 tasks instead of 2,008.
- **Each filter halved the guess, even after pruning had shown what it leaves.** A range of dates is two filters, so 7.4
  million rows were taken for 2.5 million, and shuffled (172 MiB) to meet a table of 7.5 MiB. A filter on a clustered column
  no longer counts, and a broadcast is weighed by the workers that will really fetch it.
- **Each grouping shuffled by all of its keys.** A window over an aggregate, and `count(DISTINCT)`, then shuffle again by
  some of them. One shuffle by the fewer keys serves both: the long freight query went from 1,291 to 872 MiB, and
  `top_brokers` from 259 to 163. A hot key would undo that for an aggregate, so its rows are then shuffled again by all keys.
- **Sorting by ranges began at 8 MiB**, and costs three more stages. It now begins at 48, and an export of two weeks takes
  three stages instead of six.

## Left open
Tasks are sized by bytes, not by time. Real sizes never change the order of joins.
