# Kept plans, whole results and shared runs

## The problem
Each refresh of a dashboard did all its work again, and a thousand viewers of one dashboard ran it a thousand times. In `bench reuse`
a tile costs 30 ms on workers and 10 ms on coordinators, and scans 13 MB. Other engines' caches have given wrong answers, nearly
always because something was missing from a key.

All figures here are from many processes on one busy machine, so trust the CPU times more than the latencies.

## What names a result
| | verdict |
|---|---|
| The text and the snapshots' ids | Not built. It misses after every commit, and Hive's tables have no such id. Each new input of binding would have to be remembered. |
| **The whole graph with its pruned files, without estimates** | Chosen. Rights, views, the zone and the clock are in it by then, and a new field is in it by default. It hits after a commit to files that the query rules out. It costs 0.6% of a coordinator's CPU. |

Every call of a kernel carried the query's start, so no two graphs were equal. Now only a call with a `time` type does.

A plan cannot be named by itself, so its key does list inputs. The structs that binding reads are taken apart without `..`. That paid off
at once: `needs_partition_filter` was added beside this work, and a kept plan would have passed that guard. The clock records whether
it was read, which is safer than a list of functions. A snapshot is named by the address of the catalog's cached object, so a plan is
no more stale than a fresh pin. `tests/test_reuse_keys.py` leaves out each part in turn.

## How a run is shared
| | verdict |
|---|---|
| A follower's log points to its leader's pages | Not built. The collector, the archive and expiry all go by one query's log, and a page's checksum names its query. |
| Hold the submission until the leader ends | Only for the first 250 ms of a run. A long query must be accepted, cancellable and durable meanwhile. |
| **Accept the follower with its whole plan, give it no turn in the queue, and complete it as a cancel would end it** | Chosen. Takeover, limits and cancels need no new rule. |

If a leader fails, all its followers run. To elect a new leader would make N queries that divide by zero fail one after the other.
The price of the design is time: a follower whose leader is cancelled late starts from nothing. So it waits for at most a tenth of its time limit.

A hit with small pages enters etcd already retired, in one write, also under a client's id: the create of `ended/ID` is fenced by the live key.

## Each step by itself
A join of three tables of TPC-H at scale 0.1, in many files, with one coordinator, one worker and etcd. Three alternating runs of 100 queries,
or of 15 bursts.

| | coordinator's CPU, ms | worker's CPU, ms | median time, ms |
|---|---|---|---|
| `reuse = false` | 9.9 to 13.9 | 10.6 to 15.1 | 28 to 39 |
| Reuse on, never a repeat | 9.7 to 11.6 | 11.1 to 12.9 | 29 to 37 |
| A kept result, under a new text | 7.7 to 8.4 | 0 | 12 to 13 |
| A kept plan too | 3.4 to 3.9 | 0 | 8 |
| Ten equal queries at once, `reuse = false` | 76 to 81 | 124 to 128 | 169 to 176 |
| Ten that share a run | 26 to 38 | 10 to 12 | 43 to 72 |

On the mix of `bench reuse --customers 100`, with a commit every 3 s, these three alone leave 0.79 of the bytes and 0.82 of the CPU.
With workers' partial aggregates two runs gave 0.25 and 0.27 of the bytes, and 0.50 and 0.66 of the CPU.

## What was wrong or not worth it
- **Plans that outlive a commit.** Binding and optimizing were guessed to be most of a coordinator's time. On the mix they are 11%, and
  lowering and pruning 12%. System calls are 23%, and the rest is flat. So such plans would save 1 ms of 21, and were not built.
- Followers were at first outside the queue's count. Equal queries could then pass `--max-queued` without bound.
- A follower that had to run after all did not keep its result, so the query after it missed too.
- The scope was at first narrowed after planning. With `--reuse shared`, the keys of partial aggregates were then shared even on tables with
  hidden columns. It is now fixed as soon as the tables are pinned.
