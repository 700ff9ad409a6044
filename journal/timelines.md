# Keeping two lives of one id apart

## The problem
A restore forgets queries, and their clients send them again under the same ids. The store, the ledger and any worker that was left running still had things under those ids, and
[the second run took them up](bugs/cluster/cluster-two-lives-of-one-id.md). A query that is live in the backup has two futures in the same way: its later stages may be planned differently each time.

## What was chosen
PostgreSQL begins a new timeline at each recovery, and so does `holdfast adopt`. The timeline is the high half of the epoch. That is already in the name and the checksum of every output, page and record of a crash,
so the shuffle and the worker's scheduling did not change.

| what is kept by id | how it is kept apart |
|---|---|
| Saved outputs, pages, records of crashes | A query's first epoch is on the cluster's timeline, and `adopt` moves live queries there by a claim. A search of the store passes over other timelines. |
| A write that waits in `statements/` | It bears its timeline. On another it never starts, and ends with `COMMIT_UNKNOWN`. |
| A `nextUri` that a Trino client holds | It bears its timeline. On another, only a link to the first page is followed. |
| A worker's memory | The worker exits when a cluster with another id proves to use its store. |
| Acknowledgements | `adopt` deletes those of forgotten ids. |

## What was considered and not built
| idea | why not |
|---|---|
| Have `adopt` empty `outputs/` | A worker that drains later fills it again, and with a mistaken `--store` it would hit the running original. |
| A random name for each acceptance, in every key and message | It changes most messages and every path, and does not part the two futures of a query that was accepted once. |
| Count timelines 1, 2, 3 | Two restores of one backup would get the same. The step is random, from 1 to 256. |

## What it rests on
- Two restores of one backup get the same timeline once in 256 times. That matters only if objects of the first reach the store of the second.
- A query has fewer than 65,536 owners.
- A restore that is not declared with `adopt` begins no timeline.

## The cost
Outputs that a live query had saved but not yet logged are made again after a restore. The context of a query has one more field, so the engine version rises.
