# A simulator round the production scheduler, and what it found

## The problem
The failures that matter need three things to go wrong in a certain order within a few milliseconds, or need 2,500
workers. A test with real processes takes seconds, cannot choose the order, and does not repeat.

## Options
1. **Simulate the whole process**, with a deterministic async runtime and fake sockets. It would cover the shells too.
   But DataFusion, the etcd client and the S3 client would all have to run under it, and 2,500 workers would really
   compute.
2. **A separate model** of the protocol. Fast, and it proves nothing about the code that ships.
3. **Keep every decision in state machines without I/O, and drive those.** Chosen, before any of them was written; the
   other two were not built. The price is that the shells, and the real reader of shuffles, are only modelled.

A seed costs 7 ms of CPU and covers about 70 simulated seconds.

## Three choices that paid
- **An output is one number**, a hash of the sum of what its task read. Sums do not care how a read is cut up, so a
  reader may take partitions from a holder, the store and a rebuild, and the answer can still be checked exactly. A
  volatile task hashes in a random draw, and outputs carry their draws along, so two executions cannot meet unnoticed.
- **A failure must be justified.** "Complete, or a retryable error" is kept by an engine that fails everything. So the
  checker knows what was really done to each query, and refuses any error that this does not explain. The same goes for
  work: a task that runs again while its first output would do is a violation.
- **Each seed leaves most kinds of fault out.** With all of them at once, queries only ever see chaos and then calm.
  The test also fails if any of the scheduler's counted paths is never reached.

## What it found
Fixed as the simulator was being written, and reconstructed here from the commits:

| bug | fix |
|---|---|
| After a stale read a coordinator could claim the same epoch twice. Its second record was equal to its first, so the ledger answered "written", and attempts got names that were taken. | A claim carries a serial number (`9963a48`). |
| A worker whose inventory crossed the end of a query kept that query's outputs. | The coordinator disowns what it does not know (`9963a48`). |
| An owner cut off from the ledger kept slots reserved for queries that it had lost. | Workers tell the deposed owner (`59ecf40`). |
| Readers of a departed worker's outputs all went to the store. | [restoring.md](restoring.md) (`ebd7846`) |

Found since:

| bug | found by | fix |
|---|---|---|
| A volatile stage that nothing reads was still run, in order to choose its winners. If its input was lost after pages had gone out, the query failed with `OUTPUT_LOST`, though the result did not rest on that input. | `errors`, on one seed in 100,000 (82022). The first 10,000 never saw it. | Only stages that lead to the result are wanted. `scenarios/unread-stage.txt` |
| A new owner waited 0.7 s for the workers' inventories and then ran finished tasks again. At 2,500 workers a claim can most likely wait that long behind directories. | `rebuilds`, in the customer's day at four times the churn | It waits up to 3 s for a worker that still speaks. `scenarios/slow-inventories.txt`: 33 tasks run again before, none after. |
| Restores and rebuilds share a budget, and restores were served first. While any query had a queue of them, no query's rebuild could start. | `errors`: at eight times the churn a query made no progress for 300 s. I found this cause by reading, and reproduced it in small. At full size all 1,757 queries have since completed, in two runs of that seed on different commits. | Rebuilds go first. `scenarios/rebuild-beside-restores.txt`: 40 s before, 4 s after. |
| Long queries took the second place on every core, which is meant for short ones. | An experiment's control run | [sharing-workers.md](sharing-workers.md) |

## Copies that the owner does not know of
Seeds 0 to 99,999 had become a regression test: on a later commit they gave the very same counts. So we ran the next 200,000,
and three broke `rebuilds`. These causes are read from their traces.

| seed | what happened |
|---|---|
| 197601 | A draining worker's output was restored to another, which the owner then took for its only holder. That one left, and the store lost its copy. The first still had the output, and the task ran again. |
| 179170 | An output was released while its upload crawled through a slow store. The upload ended, but the owner was never told. When a rollback needed the output again, the task ran again. |
| 263639 | Under `restart`, the owner discarded a restored copy, but not the original on the draining worker. Running again is that setting's rule, so here the fault is the copy that lingers. |

Each costs time and no answer. The first and the third were one fault in the owner, which now remembers the former holders of
a restored output, falls back on them, and tells them when to drop it. The second was a fault in the model: a real worker
breaks off the upload of an output that it discards, and the simulated one did not. The checker is as it was, and all 300,000
seeds now pass.

## What it could not find
The first run of 1,000 real workers collapsed, on a workload that the simulator finds easy. The cause was in the
planner and in the sockets, both of which it replaces with models ([wide-shuffles.md](wide-shuffles.md)). It also gave
the owner of the large query 46 MiB, while the real links would have held a copy of a 1 MB directory for each of 2,000
readers. A simulated figure says that the decisions are sound at that size, and no more.

The small seeds found neither of the two bugs that the customer's day did. Their clusters have no queues.

It is slow at full size: an hour of 2,500 workers takes 18 CPU minutes. The profile is flat, with heartbeats, placement
and two billion pieces of shuffle each taking their share. Leaving heartbeats out would be faster, but false suspicion
is one of the things to look for, so they stay.

## Two errors that looked like one
A real query of tiny shuffles on 2,500 workers took 136 s, and a script made from its profile took 76. We put the 44% down to
connections, which the simulator did not charge for. So we added what follows from first principles: a worker keeps
connections to 64 peers, and a request to any other takes one more round trip. That gave 77 s.

The 76 s had been an accident. A profile gives an output's size before packing, so the script sent a broadcast of 7.6 MB to
1,176 readers from one holder, which takes 72 s at a gigabit. The real stage fetched 2.4 GB in all, not 9. Without that
broadcast the script took 4.9 s, and 5.9 s with the handshakes. The four wide stages, which really took 128 s, were all but free.

Those stages made about 6.9 million requests, producers times readers, at 43,000 to 61,000 a second on 200 cores: 3 to 5 ms
of a core for each, on VMs whose network runs through tunnels. One constant would reproduce that. We did not add it, because
its only source would be the run that it is then said to predict, and it would describe those tunnels more than the engine.

## A wait that was fair
In crowded seed 73300307 a user's oldest query had nothing for 20.6 s, and `starvation` allows 20. The queue had kept its rule. Each worker got 4.3 MB/s
of the store, and the query had just had 9 MB there, nearly alone. Its lane then had a fifth, of which two other users were owed as much
first. It was served as soon as they had had that. Neither the rule nor the checker's limit was changed.
A trace of the pieces confirms it: each of the three users had five, and the lane had one every 1.85 s. The model lets a newcomer go first for 32 MiB,
where a real worker allows 8 MiB, and with that figure the seed passes. But the rule bounds a wait in bytes, and not in seconds.

The seed still fails, and has neither an open entry nor an expected failure. A test of the seed would not be stable: it passes the limit by 0.6 s, and any
change to the scheduler may give it another history. A script with a slower store or more users would be stable, but it would show only that a fair turn can take
over 20 s. No document promises less, and no change to the order of turns could make that test pass.

## Thirty-six oldest queries
In seed 1075500093 of `--mix crowded --zones`, a coordinator woke from a pause and, since handling takes no time in the model, accepted 36 queries of one user
in the same microsecond, which the engine then served as equally old. `starvation` broke the tie by number and watched `q9` get nothing for 20 s,
while its worker, which breaks it by name, finished five others of exactly that age.

## Sweeps
On commit `9a569ca`, seeds 0 to 299,999 broke no promise in 5,810 simulated hours. Of their queries 951,921 completed,
82,883 were cancelled by their clients, and 16,333 failed for a reason that had been injected, such as a division by zero.
Earlier runs had failed on four of these seeds. They also missed real defects, which is
why there is a second mix ([journal](coinciding-faults.md)).

Every path that the scheduler counts was reached. The rarest:

| event | times | event | times |
|---|---|---|---|
| `store_copy_lost` | 4,298 | `stale_epoch_refused` | 25,311 |
| `seal_requested` | 15,444 | `handed_off` | 29,715 |
| `restore_failed` | 19,607 | `holder_doubted` | 34,560 |
| `late_output_refused` | 20,885 | `rollback` | 42,774 |

Of 500,000 fresh seeds over all mixes, four failed on `c3ea485`, none with a wrong answer: [an owner without the store](bugs/recovery/faults-cut-off-owner-keeps-a-waiting-query.md), which is fixed, and three
whose messages are like those of known ones. They are 1100801171 and 1108000787 with `--mix sick --writes` ([a sick worker](bugs/recovery/faults-short-hangs-go-unexamined.md)), and 1104600356 with `--mix crowded` (a wait of 20 s, as below).
Of another 500,000, seven failed on `01305f7`: [tasks that were run again](bugs/recovery/faults-rare-needless-reruns.md),
[an expulsion that was not heard](bugs/recovery/faults-expulsion-is-told-only-once.md), and three with `NO_PROGRESS`, like [a known one](bugs/recovery/faults-wait-for-a-core-counts-as-a-stall.md).
In `replay 73300307 --mix crowded`, on a very slow store, a user's oldest query gets nothing for 20.6 s, where `starvation` allows 20. Shares bound a wait in bytes,
and not in seconds. It has no expected failure ([why](#a-wait-that-was-fair)).
`replay 1075500093 --mix crowded --zones` fails too: [36 queries are equally old](#thirty-six-oldest-queries), and the checker watches one that waits behind the others.
