# A rehearsal of the largest query

## The questions
One machine cannot give 64 workers a core and a link each, so it cannot answer these:

1. How far over the ideal is a query of several rounds on 64 workers, under `largest-query`, with two slow workers and the loss of its owner? The aim is 1.15.
2. Where do those seconds go?
3. What do the machines deliver, and so how large must the full run be to last 40 minutes, read 15 TB and shuffle 5 TB?

The smallest rig that answers them is a quarter of the full one: 16 machines of four workers, 16 for the store, and two for the coordinators.

## Which rig
| | SeaweedFS, with SF1000 | **`bench/fleet`'s store, with copies of SF1** |
|---|---|---|
| Until the first query | 12 minutes, and 120 core-hours | No tables to make |
| Its best rate | Fell by a third during [an earlier run](largest-query.md), which cost more than the engine did | Served from memory |
| Deleted objects | Keep their disk space, so 64 machines were too few | Are freed at once |
| Latency | A local network's | A cloud's: 25 ms, and 200 ms at p99 |
| The machines need | 600 MB of Python's packages | Python alone |
| What it loses | | It is a stand-in. The join's key is an expression, so no Bloom filter is built. |

All bytes still cross the network, from machines of the store's own. [The manual](../docs/large-fleet-rig.md#the-largest-query) has the commands.
