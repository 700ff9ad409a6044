# When a notice is too short, make it again before it is gone

## The problem
Under `harsh` a notice lasts 2 to 6 s, and a worker of the wide query holds what would take ten times that to upload. In simulation the query took 1.3 to
1.5 times its calm time, where an older build had measured 1.20 on real machines. So we ran it on real ones: 16 workers of one core, 6 store machines of 2, TPC-H
SF20 with the caches off. That is the standard rig at about a quarter, with tasks of the same size. A calm run took 33.4 to 34.8 s.

It took **1.28 times** that under `harsh`, where the missing workers explain 1.01 to 1.04. The profiles showed why. Every reader needs every producer, so when a
worker goes the whole fleet stands still until its outputs exist again: first the scans, then the joins that read them, 4 to 5 s on a third of the
cores. The drain had meanwhile uploaded a few outputs, which shortened that wait by nothing.

## The options
All met the same faults, in four queries back to back. Every answer equalled DuckDB's. The second to the fourth are switches in the commit "Compare, for a short notice,
rebuilding at once with copies on peers".

| what a leaving worker does with what it cannot save | over calm, each query | mean |
|---|---|---|
| Nothing: it is made again once the worker has gone | 1.29, 1.54, 1.15, 1.12 | 1.28 |
| A worker in another pool copies it | 1.27, 1.19, 1.45, 1.21 | 1.28 |
| It saves what fits, and the rest is made again at once | 1.19, 1.23, 1.08, 0.99 | 1.12 |
| **Unless all fits, all is made again at once**, and dealt out evenly | 1.14, 1.17, 1.10, 1.03 | **1.11** |

A faster query meets a slightly different part of the schedule, so the columns are not exactly pairs, and the last two rows are within noise of each other.

**A copy on a peer lost** for the reason that saving does. It all has to leave through one link, the very one that every reader is waiting on, and 17 of
the copies were cut off. A rebuild takes a sixteenth of its input from the leaving worker, and the rest from the store and from everybody else. So it has the whole
fleet's links, and readers go on reading the old output meanwhile. That settles "a copy on a peer when the store is the limit" for drains. As write-behind it
would send every byte twice over links that are full. That switch is in the same commit, but it broke the simulator's rule against needless
rebuilds and was **not measured**. By the table below, a tenth more bytes cost a tenth more time.

An output that took long to make is still saved if it fits, and a long notice gives nothing up until its last 6 s. A volatile output is never made again this way.

## Cutting running tasks: bounded, and not built
The other way to shorten the standstill is to cut a lost task into pieces for idle cores. Tasks that are a quarter of the size from the start give all that
cutting in four could, so we tried those in the simulator. The ratio under `harsh` went from 1.23 to 1.24 (means of 12 seeds). With the rebuild out of
the readers' way, they are blocked for 1% of the time, and what is left is the work itself: 9% more of it. Cutting would add outputs that cover parts of a task
to every reader and successor, for no gain here. It should still help a worker that vanishes, one loss in five, by 2 to 3 s; and real scans could be cut only
in two, since a task has two row groups.

## Two more things that the real runs showed
**A pool seemed to dry up by chance.** The second query was the slowest in every design, with 200 more uploads. Three of that minute's losses had fallen in one pool,
so its other workers saved everything. A pool must now lose three workers beyond thrice the usual number. That came after the runs above.

**Rebuilds went to the homes of their data**, sometimes two on one link while others had none. They are now dealt out evenly.

## An upload costs more on a full link
The simulator's wide query was shaped like an older engine's, which was bound by its cores. Shaped by today's profile it is bound by its links, and
takes 42 s where the standard rig takes 44. Insurance then cost a calm run **9%**, not 1%: its premium was 4% of one slot's time, but an upload on a full link holds up
every slot. A worker now charges up to 16 times as much while its tasks wait for their bytes.

| simulated, 16 workers | saving nothing | before | now |
|---|---|---|---|
| Calm, seconds and GB uploaded | 41.7 | 45.6, 8.0 GB | **42.6**, 1.6 GB |
| `harsh`, mean of 12 seeds | | 55.9, 17 GB | **49.7**, 2.3 GB |

Our first surcharge grew from the first moment of waiting, and a scenario caught it saving too little in a wave of notices: tasks that wait a little do so for latency.

We nearly drew a far stronger conclusion. At first the simulator gave 13% calm and 1.9 times under `harsh`, because it let one upload hold a link until it was done.
It can now carry them in steps (`transfer-step`). It remains gloomier than the real machines, partly because its losses come in clumps.

## One reader of thousands of saved outputs
We simulated the commonest long query to see what its requests cost: a scan that only aggregates (`aggregate.txt`). It took **82 s under `harsh` and 62 calm**, though nothing
was lost. Its last task read the saved outputs of all the workers that had gone, four at a time, at two round trips to the store each. A reader now asks for up to 64 at once while they are small, and
it takes 65 s. That is simulated; the real reader has the same rule.

## Pricing requests
That query saves each of its 8,000 tiny outputs in a request of its own, which adds 40% to its bill. The commit "Price a save's request, and read many small outputs from the store at
once" charged a second of a core for each. The requests fell to 900, and the query was as quick. But three scenarios then failed: real shuffles went uninsured, and one made 171 outputs again
where it allows 20. We took it out. The cure is to save many outputs as one object, which changes how they are named and found.

## What is left
- The work that a lost worker had done is done again: on average 3% of the query for each loss among 16. With two or three losses a query, 1.10 is about the floor for any design that does not insure.
- A worker that vanishes still stops everybody for about 5 s.
- An upload that is under way is never given up, however slow the store has become.
- The real wide query's last shuffle is volatile, so each of its 432 tiny outputs is saved in a request of its own. At S3's prices those cost twice its cores.
