# Recovery that does not feed itself

## The problem
[The largest query](largest-query.md) never finished under churn. An independent test then gave its signs on one machine, with a sound store of limited rate:

1. A few readers asked the store for each of thousands of saved outputs.
2. Their requests queued and timed out, which was reported as a refusal.
3. The probe, a `HEAD`, passed. So after 10 s the outputs were given up.
4. They were made again, saved by the next drain, and left to the store once more. Each rebuild counted as progress.

Each reaction to a slow store asked more of it. That this loop also stopped the runs on many machines is likely, and not proved.

The simulator had missed it, since its store never timed out. It now has a rate, timeouts, a part that is down, and disks that fill.
With those, the scheduler of `8a86cb85` rebuilds intact outputs in `few-readers-of-a-long-scan.txt` on each of five seeds.

## The rules
| rule | where |
|---|---|
| The readers of a stage share 256 fetches to the store, with at least one each. Their shares come with the shuffle locations. | `graph/locations.rs` |
| Outputs are restored whenever direct reads would cost more, and not only for 64 readers. | `graph/lineage.rs` |
| A restore that is refused or late is asked for again, and sends no reader to the store. A late one still takes its worker's place. | `restores.rs` |
| An output that the store refuses is waited for, for half of `--stall-seconds`. | `refusals.rs` |
| Between two new tasks, each repair counts as progress once, and after that only if it leaves fewer missing than before. | `stall.rs` |

## What was weighed
| option | verdict |
|---|---|
| Restore whatever the store alone has | Not built. Three rebuilds of a stage of 1,000 partitions would download a terabyte to read three gigabytes. |
| Restore by cost alone | Built first. `few-readers-of-large-outputs.txt` then never ends: direct reads are the cheaper, and outlast every worker. Two lost attempts of a reader now bring restores too. |
| Let those readers go to the store meanwhile, as for any large output | That scenario still did not end in six minutes. They now wait. |
| Never give up an output that the store does not say it has lost | Not built. A volume that has gone for good would fail a query that lineage can finish. |
| Count only first runs as progress | Not built. The repair of a large loss can take longer than `--stall-seconds`, as in `long-repair.txt`. |
| Ask the store at once for a slow holder's outputs if they are up to 32 | One seed of five still made 6,356 requests where 5,000 are allowed, and with twice the reader's window 5,306. It is now that window. |

## Readers that outlast their workers
Those rules still let [the last readers stand still](bugs/recovery/faults-readers-starve-beside-restores.md). Three more mend that:

| rule | where |
|---|---|
| A query has one queue of restores. The output that has been without a holder longest goes first. | `restores.rs` |
| Once a reader has lost two attempts, restores begin for more than 32 small outputs, and do not stop when few are left. | `graph/lineage.rs` |
| A stage that loses all its readers while they fetch runs one on each of half the workers. The others do the restores. | `congestion.rs` |

They were chosen in the simulator: 16 workers under `large-fleet`, with links of 1.4 MB/s and disks of 192 MB, and 27 readers of two stages of 1,200 outputs. `--stall-seconds` was an hour.
The second rule came last, and is in none of these figures.

| each output; requests a second | before | with the queue | with congestion control too |
|---|---|---|---|
| 50 KB; 25 | One seed of two did not end in 30 minutes | 286 and 333 s | Not run |
| 500 KB; 50 | 7 to 13 readers done in 20 minutes, on four seeds | Not run alone | 742 to 1,013 s, whatever its settings |
| 700 KB; 50 | No reader done in 20 minutes | Did not end in 30 minutes | 3 to 8 done in 20 minutes |

In the last row, restores alone would take all of every link.

| option | verdict |
|---|---|
| No restores on the workers of the oldest readers, with no limit on readers | No reader of the last row finished: they still shared their links with each other. |
| A blocked reader keeps its worker's link | None finished: too few workers were left to restore. |
| Readers on a third of the workers | Slower than on half with 600 outputs of 2.4 MB: a median of 1,432 s against 1,128. |
| One reader on every worker | 0 to 3 finished. |

## What is left
[Neighbours in a bundle share a restore's request](bugs/recovery/faults-last-readers-outlast-their-workers.md). For outputs that were saved one by one, a store must still serve as many requests in a worker's life as the stage has outputs.

## The largest query on one machine
TPC-H at scale 1, on 16 workers with disks of 192 MB, no caches and links of 1.4 or 2 MiB/s, and a store that serves 50 requests a second for outputs.
Churn is `large-fleet-storm`, the loss of the owner, and 45 s without two of the store's three volumes. The machine was overloaded, and the runs of `largest:48` shared seven cores, so the times are rough.

| query | build | churn | outcome | saved outputs given up | rebuilds |
|---|---|---|---|---|---|
| `largest:27` | `d9ff3d8a` | None | 115 s | 0 | 0 |
| | `d9ff3d8a` | Seed 101 | 307 s, before the volumes went | 0 | 422 |
| | `8a86cb85` | Seed 101 | Stopped after 750 s | 3,209 | 4,623 |
| `largest:48` | `8a86cb85` | None | 331 s | 0 | 0 |
| | `d9ff3d8a` | None | No result: the store's proxy failed at about 350 s, with 86% of the tasks done | | |
| | `d9ff3d8a` | Seed 201 | 1,209 s | 0 | 334 |
| | `d9ff3d8a` | Seed 202 | 1,250 s | 0 | 218 |
| | `d9ff3d8a` | Seed 203 | **[Stopped after 1,500 s](bugs/recovery/faults-last-readers-outlast-their-workers.md)** | 0 | 296 |
| | `8a86cb85` | Seed 201 | Stopped after 1,050 s | 3,478 | 4,621 |

The answers of `d9ff3d8a` were right. It got through the scans more slowly than `8a86cb85` in all three pairs, also without churn. We do not know why.
Over such slow links the reads of tables time out on both builds, and two short pairs that were cut off went one each way.

### As a benchmark
That scene was not kept, so we wrote it anew as `scripts/bench outlive`: `largest:32`, links of 20 Mbit/s, and otherwise as above. The caches and reuse are off, and all else is the default.
The machine was shared with builds and other tests, at a load of 40 to 500 on 32 cores, and up to three runs shared eight of those. So the times are rough. These are all its runs.

| build | seed | outcome | seconds | times calm | workers gone | outputs lost unsaved | saved ones given up | rebuilds |
|---|---|---|---|---|---|---|---|---|
| `71aa7ecf` | calm | Right | 528 | | 0 | [88](bugs/recovery/faults-slow-holder-loses-its-outputs.md) | 0 | 191 |
| | 301 | Right | 1,110 | 2.1 | 186 | 19 | 0 | 49 |
| | 302 | Right | 1,287 | 2.4 | 216 | 26 | 0 | 67 |
| | 303 | **Stopped** at our limit, with 1,724 of 1,725 tasks done | 1,501 | 2.8 | 250 | 31 | 0 | 84 |
| `8a86cb85` | 301 | **Stopped** at our limit. It had come to a standstill by 740 s. | 1,501 | | 252 | 354 | 1,118 | 1,155 |
| `9ff0919d`, unoptimized | 303 | **Stopped** at our limit, with 1,497 of 1,540 tasks done. Its scans were short of CPU. | 1,501 | | 250 | 21 | 0 | 35 |
| | 304, 305 | Stopped by us at 56% and 58% of the tasks, to leave the cores to seed 303 | 1,050 | | | 12, 10 | 0, 0 | 16, 19 |
| `a645a251` | calm | Right | 481 | | 0 | 0 | 0 | 0 |
| | 306 | Right | 1,135 | 2.4 | 191 | 16 | 0 | 71 |
| | 307 | Right | 1,151 | 2.4 | 193 | 25 | 0 | 74 |
| | 308 | Right | 1,077 | 2.2 | 181 | 31 | 0 | 83 |

A rebuild is an attempt, so a task that is made again in pieces counts several times. Each run with a seed had one takeover. The limit is now 2,400 s.

On `71aa7ecf` the scans take nearly twice their calm time. The rest of the time goes to the last readers: their tasks take 40 to 120 s over these links, where a worker lasts 96 s.
Seed 302 showed two congested stages that each ran on the same half of the workers, and [they now share it](bugs/recovery/faults-last-readers-outlast-their-workers.md).
The four runs of `a645a251`, a release build with that change, ran side by side on 14 shared cores.

## A fault test whose scene changed
`test_store_backlog.py` held an output back only after it had killed the holder. Its 38 outputs are now restored within milliseconds of the kill, so the hold often came too late,
and the test waited in vain for a read. It now sets the hold first. A second case has few enough outputs to be read directly, as all were before, and each case asserts which way they went.
