# The largest query, on real machines

## The questions
The rig is that of [a terabyte on real machines](terabyte.md), with 48 more store machines of one core for the saved outputs.

1. Does a query of 40 minutes end, with the right answer, while the whole fleet is replaced about six times and its owner is lost? How far is it from its floor?
2. Do workers that join during its scans now get work?
3. What do the later changes to recovery gain for `wide` under `large-fleet`?
4. After the terabyte rig was lost: does the mended build finish the same query on a quarter of the rig, at SF100?

## The outcome
**At full size the query never finished.** Two tries found four faults in the scheduler, and a third ended when the rig lost a store machine. No answer was wrong.
Each row is one run. Caches, reuse and shared scans were off, and every scan read the same objects again. This time the store's best rate was 8.5 GB/s, and one worker got 16 to 279 MB/s of it.

| 64 workers, SF1000 | build | churn | outcome |
|---|---|---|---|
| `largest-tenth:27`: 1.9 TB read, 0.53 TB shuffled as Arrow, 186 GB as sent | `099dc389` | calm | 281 s, where the floor is 222 s |
| `largest:21` | `099dc389` | `large-fleet-storm` | Stopped after 4 minutes: its scan had slowed to 3 GB/s |
| `largest:15`, which would have read 10.5 TB | `099dc389` with the change of `286926cd` | the same | 3.5 TB read and the first join done in 740 s. It then stood nearly still, and was stopped at 1,100 s, after 93 silent losses and 100 notices. |
| `largest:2` | with that of `fd4dfad0` too | the same | After 160 s the rig had lost two workers' machines and one of the store's, which held the only copy of part of the tables. Whether they were taken back or ran out of memory is not known. |
| `wide` | `099dc389` | calm; `large-fleet` | 132 s; 240 s, which is 1.82x where the ideal is 1.05x |

## 1. Nothing was saved on a full link
A scan's output was a twentieth of what it read, and yet the fleet saved only 14 MB/s, and drains saved next to nothing. Each worker that went took all of its work with it, so a scan that
outlasts the workers would never have ended.

An upload was priced at its measured rate and with a surcharge of 16 for a full link. The bytes that a rebuild reads were priced at a fixed 100 MB/s, with no surcharge, though they crowd the same link.
Both now bear it. The simulator had missed this, probably because its uploads were quick. With 10 MB/s for each, `selective-scan-on-full-links.txt` shows it: 2,124 rebuilds before, and 28 after.

## 2. A small rebuild stopped every other branch
About every 24 s nothing was launched for 12 s, and the running tasks fell from 480 to under 100. A stage that reads a large shuffle postpones the query's other branches, and it did so even when it only made a few lost outputs again.
`rebuild-postpones-no-branch.txt` takes 278 s before and 219 after.

With both changes the real scan held 5.1 to 7.1 GB/s for eight minutes, against 7.8 when calm. They were not tried apart on the rig.

## 3. Readers swamped the store
Now that outputs were saved, a worker held hundreds of saved ones. Readers gave such a holder only 0.5 s, on the theory that the store is as good. When one was slow, all readers asked the store for each of its outputs:
10,000 requests a second, and nearly no bytes, for 20 s. They now give a holder of many outputs two rounds of 2 and 4 s first.
Simulated, a holder that is cut off for 1.5 s costs 1,570 requests in place of 24,784. At 3 s it is still 17,610 in place of 28,504, so [the bug stays open](bugs/recovery/faults-readers-swamp-the-store.md).

## 4. Full disks drew the restores
At the join's end some workers' disks of 23 GB were full. A restore fails there at once, so such a worker always had room for the next, and each failure sent all readers to the store.
The failure is now tried on another worker first, and the worker is passed over for 30 s. Tasks are still placed without regard to the room on a disk.

Under this load the kernel killed the volume server of one small store machine for its memory. We restarted it, and a second went down. The query did not get going again.

## `wide` was worse than on the earlier machines
It took 1.82x its calm time, where `bb02d9df` had taken 1.40x. In its last stage, tasks that read the shuffle all but stopped finishing for 7 to 11 s after some losses.
**We do not know whether the build or the machines are the cause**, as no other build ran on them. They had two workers of 16 and 35 MB/s, and the small store machines.
Three things were seen in the standstills: restores, which are never raced, ended up to 10 s after the loss; up to 250 outputs were restored within 3 s; and background saves ran at 3 to 4 GB/s, because blocked readers make a link look idle.

## On a quarter of the rig it did not finish either
16 workers ran SF100 with `5a22496c`, which has all four changes. The store's best rate was 2.2 GB/s. `large-fleet` is four times as hard on so few workers: each lasts about 100 s.
Calm, `largest-tenth:27` read 182 GB in 95 s, where the floor is 83 s. Then `largest:27` ran under `large-fleet-storm`, once:

| seconds | what happened |
|---|---|
| 0 to 340 | The first round's scans, at 1.4 to 1.9 GB/s. Churn was hardly felt. |
| 340 to 770 | Its join and window. No restore failed and the store was not swamped, but [small outputs were restored too slowly](bugs/recovery/faults-small-outputs-are-restored-slowly.md). |
| 778 | The owner was killed. Its successor adopted 81 attempts and 3,229 outputs. |
| 780 to 1,240 | The second round's scans at full speed, and its join |
| 1,240 to 2,080 | The query made little but rebuilds, 12,000 of them. Then the time was up, and we took the machines away. |

The new owner counted 9,590 `store_copy_lost`, about as many as the second round's scans and join had outputs. Nothing shows that the store had lost a machine, though its machines were short of memory.
After the takeover, the status's `tasks_finished` also stood still. That was [only the count](bugs/recovery/promises-progress-stands-after-a-takeover.md), and is mended.

### Why the outputs were given up
**The logs of that part were not kept, so the cause is not proved, and the rig has not run again.** We first suspected that saved outputs were released and deleted after the takeover, and then needed again. Nothing bears that out:

| suspect | what speaks against it |
|---|---|
| A release | It drops the stage's winners before the log has it, and `store_copy_lost` counts only winners. A released output that is needed again is a rebuild, and is not counted there. |
| The collector | It does not look at owners. Of a live query it deletes only attempts that the log has released, and a bundle only if that holds for all of it. |
| Bundles that overwrite each other | A bundle is named by the hash of its directory. |
| Anything else in a takeover | Simulated: three rounds on 16 workers under `large-fleet` and a storm, with the owner killed at nine moments, two seeds each. All 18 finished in 874 to 891 s with no `store_copy_lost`. |
| The same, in the real collector and store | `largest:9` at SF1 on four real workers and SeaweedFS, with a worker lost every 4 s and the owner killed: three runs, with 8 to 14 releases by the successor, no `store_copy_lost`, and equal answers. They took 121 s, 180 s and over 240 s on a busy machine. Only the last had the mended reader. |

The counter also counts outputs that the store has, and that readers report as refused for 10 s. That needs no takeover, and a strained store can bring it about in two ways. Both were reproduced on real processes, with a few outputs:

1. [One timeout was enough](bugs/recovery/faults-one-timeout-costs-a-saved-output.md), if the reader took 10 s to come back to that output. A rebuild of a join's task reads all the scans' thousands of outputs straight from the store, so it has such a backlog. This is mended.
2. [A store that answers for names and gives no data](bugs/recovery/faults-store-without-its-data-passes.md) passes the probe that should tell an outage. This is open.

Either would spread from a join's outputs to its scans', since each rebuild sends more readers to the store. The simulator could show neither: its reads of the store never time out, and its probes fail whenever its reads do.

For the first we did not put a failed output at the front of the queue, because outputs that hang would then take all of a reader's requests. Nor did we drop the report while an output waits its turn, because those would then be given up only four at a time.

## For the next run
- A rehearsal needs the full length of one round, not a tenth. Rehearse on a quarter of the rig, where a fault costs a quarter as much: the rig also runs while a mended build compiles.
- Keep the coordinators' counters, and the workers' and the store's logs, throughout. They tell a 404 from a timeout.
- Store machines need more than 4 GiB, and the tables a second copy.
- `cold-bucket` takes about two minutes to empty a full bucket. A new bucket has to wait for that too.
- Setting up took 120 core-hours, the runs on 64 workers 400 more, and the quarter rig 100.
