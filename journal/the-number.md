# The worst class under churn, on a cold and busy fleet

## The problem
The main claim is the p95 of the worst class under lasting churn. The targets are 1.10 times calm under `harsh`, and half of `30fea0d4`'s seconds for the same
arrivals. `scripts/bench mix` could not judge them. Its tables fitted the caches, and lay in the order of their join key, so that its joins shuffled nothing.

On six workers, **the ratio is missed**: 1.13, 1.36 and 1.30. The seconds were 0.45 of the old build's, in the one pair that was run.
[On 20 workers of a quiet machine](release-timed.md), both targets were missed.

## Making the run fair
| choice | why |
|---|---|
| The caches are off, ids are in no order, and row groups have up to a million rows. | A lake is like that. The long query now moves 2.8 GB of Arrow between its stages at scale 1. |
| The latency proxy serves the tables' bytes. | SeaweedFS and the other services kept their two cores 78% busy, and an ad hoc query took up to four times as long. So the store's bandwidth is no limit here, and links are not capped. |
| `--rounds 0` | With one round, hashing is 19 of the long query's 33 CPU seconds. That makes saving look cheap, and hides what differs between builds. |

We did not speed up MD5, which would have improved only this benchmark.

## Where the time went
Dashboards wait for a listing and for first bytes, and seldom meet a fault. Long queries are the slowest class. We found four causes.

| cause | change | by itself |
|---|---|---|
| A shape's history was scaled by the scans that were defined so far. So a new long query looked small and overtook its elders. One stage of 0.2 CPU seconds stood for 28 s. | The acceptance has the bytes of the whole plan, and a query is ranked by the work that it has left. | Simulated, `equal-queries-end-in-turn.txt`: 10.3 s to 8.2 for the older query. The newer takes 12.3 either way. |
| A scan had six tasks, and five workers were left. The sixth made a second round. | Such a task runs in pieces. | Simulated, `surplus-task-in-pieces.txt`: 18.0 s to 12.0 |
| A lost task was cut only if another of its stage had finished. This one was found in the code. | The estimate of its work stands in. | Simulated, `loss-before-any-task-ends.txt`: 16.0 s to 10.0 |
| A Bloom filter was built of all shipments, because an outer join hid that they were a whole table. It could drop only NULLs, and made the largest scan depend on four more stages. | The rule for whole tables looks through a join that preserves their rows. | One stage fewer. Not timed. |

None was timed by itself on real processes. The first has a price: queries that differ only in their `LIMIT` now count as alike until their tasks show otherwise.

## The runs

    scripts/bench mix --workers 6 --worker-cores 1 --scale 1 --rounds 0 --rate 5 --grace 120 --scratch /dev/shm \
        --duration 80 --warm-seconds 5 --seeds 1 --builds old=OLD
    ... --duration 100 --warm-seconds 0 --seeds 3,29 --profiles calm,harsh,brief

These are **processes on eight cores of a busy machine**: six for workers, and two for everything else. Each row is one run, with each class's p95 in seconds. All 5,100 queries
completed, and none was wrong. `ce788f36` differs from `cb4ded69` mainly in the two points under "What failed". Seeds 3 and 29 were chosen beforehand, because `brief` takes a worker within 100 s in them. In most seeds it takes none.

| build, seed | churn | faults met | dashboard | ad hoc | long | worst ratio | busy | cents for 1,000 |
|---|---|---|---|---|---|---|---|---|
| `30fea0d4`, 1 | calm | | 0.70 | 1.74 | 16.3 | | 80% | 3.8 |
| | `harsh` | 1 notice, 1 vanished | 0.62 | 2.18 | 19.3 | 1.25 | 79% | 3.9 |
| `ce788f36`, 1 | calm | | 0.46 | 1.10 | 8.0 | | 58% | 3.3 |
| | `harsh` | The same | 0.44 | 1.25 | 8.8 | **1.13** | 59% | 3.3 |
| `cb4ded69`, 3 | calm | | 0.43 | 1.00 | 8.3 | | 51% | 3.3 |
| | `harsh` | 2 notices, and a coordinator's | 0.40 | 1.15 | 11.3 | **1.36** | 53% | 3.4 |
| | `brief` | 1 notice at 55 s, not replaced | 0.37 | 1.10 | 11.4 | 1.38 | 49% | 3.3 |
| | `harsh`, **reuse on** | As above | 0.42 | 1.21 | 4.3 | | 17% | 2.6 |
| `cb4ded69`, 29 | calm | | 0.48 | 1.25 | 6.6 | | 54% | 3.2 |
| | `harsh` | 2 notices | 0.47 | 1.03 | 8.6 | **1.30** | 54% | 3.3 |
| | `brief` | 1 vanished at 74 s, not replaced | 0.50 | 1.11 | 7.6 | 1.14 | 54% | 3.3 |

- **The ratios are rough.** A run has 12 or 15 long queries, so their p95 is the slowest. In seed 29, one took 3.5 s calm and 5.7 under `brief`, before any fault.
- In seed 3, twelve long queries arrive within 36 s, and the fleet is about full. A worker of six that is missing then makes a queue, and every later query waits in it.
  The mean of the long class rose by 1.34 times under `harsh`. In seed 29 it rose by 1.11.
- `brief` cost as much as `harsh`, since its one loss is a sixth of the fleet and was not made good within the run.
- The cost is CPU time at $0.015 an hour, and requests at S3's list prices. Requests are nine tenths of it. Idle cores are left out.
- The mix flatters reuse for heavy queries: 15 long ones have 2 texts, 100 ad hoc ones 32, and 375 dashboards 370.

**Trino 476 with task retries** got seed 1's arrivals under `harsh` on the same cores, and completed **24 of 400** within 120 s of the last. Those were right. That says only that the load is beyond it here.
Each JVM had one core and a few minutes to warm up, and its coordinator shared two cores with the store. The long query alone took 139 s. No ratio should be drawn from this.

### Runs that do not count
| run | dashboard, ad hoc and long p95 | why not |
|---|---|---|
| Before the changes, `--rounds 1`, over three times `harsh` for workers | 2.1, 7.3, 55 | The store and other builds starved it. |
| With the first and last change, likewise, and with the proxy serving tables | long: 22.7 | Only for its profiles. It has no calm twin. |
| The same with `--rounds 0` | long: 11.6 | Its answers were not checked. |
| Calm at 5.4 a second: with those two changes, and `30fea0d4` | 0.74, 6.4, 53.6 and 1.04, 11.7, 52.7 | A test of 32 threads ran on the same cores. Workers compute at a low priority, so they starve first. |

## What failed
- At first the pieces of a surplus task could go to its home ahead of whole tasks. One worker then ran all eight in a row and a whole task after them, which gained nothing in three seeds of five. Whole tasks now go first.
- A new coordinator has no history, so its first long queries still overtake. In `b81cf957` each heartbeat tells of the 32 heaviest shapes. Its gain was never measured, and it was left out.

## What is left
- A task that is stolen at a stage's end moves whole. Once that left four of five workers without work of the query for 4 s.
- A scan waits for the other side of its join, also where no filter will be made of that side.
- One worker that vanished late in a long query stopped it for 2.8 s: 0.4 until it was suspected, and the rest for rebuilding four stages, behind the slowest piece.
