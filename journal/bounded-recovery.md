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

## What is left
A restore is one request for each output, also within a bundle. So a store must serve as many requests in a worker's life as the stage has outputs.
