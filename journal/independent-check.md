# The independent check

## The problem
The fault tests were written with knowledge of the engine, so they share its blind spots. [check/](../check) was
written from the requirements, the public interface and the documents alone, with its own clients, oracle, services and
faults. [docs/guarantees.md](../docs/internals/independent-check.md) has the latest run. The figures
here are from a 32-core machine, which was busy with other work unless it says otherwise.

## Faults mostly miss
The first version ran 32 clients at a steady pace while faults came every 2 s. It looked harsh and was not: a query
took about 250 ms, so a dying coordinator usually owned nothing.

| | queries | completed after a takeover | completed after tasks were run again |
|---|---|---|---|
| A steady load, 60 s | 524 | 7 (1%) | 83 (16%) |
| With the three changes below, 120 s, two seeds | 1,741 | 346 (20%) | 518 (30%) |

- Clients know the seeded schedule, and start eight queries in the 0.7 s before each fault, on the machine that it will
  strike.
- Workers' bandwidth is capped at 8 MiB/s, and the store takes 5 to 40 ms for each request. Queries then last one to three
  seconds without using more processor time. Larger tables would have done it too, but not at 20,000 queries an hour on
  six cores.
- The thresholds that cut tasks are lowered, so that 628,000 rows make 10 to 100 tasks.

They were made together, so the share of each is not known. A run that falls below a floor of takeovers, repeated
tasks or distributed queries now fails.

## Judging a query that has many right answers
`random()`, `LIMIT`, ties and float sums cannot be compared with an oracle row by row, and they are where lineage goes
wrong. So each such query shuffles again by the value that differs between executions, and every row states the size
of its own group. Rows of two executions repeat or lose keys, or fill a group to another size than it states. For float
sums the group is the sum's last bits.

For a table that changes, the writer records when each commit began and ended. A result must equal one version that
could have been current between the first submission and the first sign of acceptance. The query joins the table with
itself, and every version of the overwritten file has the same size and layout, so a stale cache would not even fail.

## One design for one machine and for many
Each machine works out the same schedule from the seed and plays its own part, so nothing needs a remote shell. On one
machine, the same commands run in network namespaces with an ext4 image each. That made power loss real in both forms:
`kill -9` keeps the page cache, but ext4's shutdown call drops what was not synced.

## Can it fail?
Forged records show that each checker objects, and every run forges its own 49. That does not show that the *load*
provokes a real bug, so the check also ran for 180 s against each broken engine of the `sabotage` build:

| switched off | queries | with wrong rows | other violations |
|---|---|---|---|
| The rule for stages that cannot be repeated | 1,612 | 12 | |
| Fencing | 983 | 5 | 11 queries failed with `INTERNAL` |
| The rule that one attempt wins | 1,696 | 1 | |

The last is a warning. One hit in three minutes means that the short form would often miss that bug, and that a rarer
one needs the full hour.

## What it found
At first, no broken promise: not in the hour on `fbb0175` (32,960 queries, 1,982 faults), on 9 VMs (12,115 queries), or in 33
minutes on `1c69b1e` (17,500 queries). In those runs churn never even failed a query. Two earlier runs had one retryable
`OUTPUT_LOST` each among thousands, and a 2-minute run that the check's own bug cut short had a third.

Wrong answers were found in `fbb0175` all the same, by random SQL and without any fault. A fixed workload tests
recovery, and says little about the planner.

## The hour that failed
The hour on `00c0369` broke one rule 38 times: no query may take over 180 s. All 38 were submitted between its 34th and 40th
minutes, and completed. Clients later read 36 to the last page, with the right rows, after 8 to 19 takeovers each; the
end of the other two is only in the coordinators' logs.

At that time a second run of the check, the whole test suite and builds were sharing the machine, with no cores set aside.

| by the minute | the 32 minutes before | the nine worst | the 17 after recovery |
|---|---|---|---|
| Results read to their end | 315 to 473 | 47 to 133 | 305 to 456 |
| A commit by the check's writer, which never calls the engine (median) | 10 to 28 ms | 84 to 243 ms | 19 to 36 ms |

`d1edae4` then passed the first 40 minutes of the same faults, but it too slowed down in its 33rd minute, for two minutes.
So we asked whether something at that point of the schedule starts it. Nothing that we found does:

| trial | result |
|---|---|
| The faults of minutes 31 to 35 on a fresh cluster with enough CPU, twice | No slowdown |
| A replay while the VM's host took half of the check's ten cores (steal) | A slowdown like the failed hour's |
| A fresh cluster on five cores | The same failure within four minutes: ad hoc queries took up to 216 s |
| The CPU given back | The 75 waiting queries cleared in about 40 s |

So the check ran short of CPU: its own sleeps woke 6.6 ms late in that stretch, against about 1 ms before and after. Whether
the other work or the host took it is not proved, since nobody recorded steal. The shortage falls on ad hoc queries: all 38
were such, while dashboards kept a median of about 1.5 s. `--adhoc-nice 0` is no cure. The limit is unchanged and the verdict stands.

The search did find a fault in the engine, though not the cause. SeaweedFS keeps emptied folders, and the collector looked
into every one on every pass, while etcd's compaction waited behind it. With 5,000 planted, etcd went uncompacted for over
two minutes, and in one pair of runs that were short of CPU, 23% fewer queries ended. `2670c01` fixed it.

`f3f4dbb` then passed the hour on a quiet machine, and no query took over 22 s. The machine used 8.1 cores on average.
Steal, recorded every 5 s, was 0.03 cores on average and 1.6 at worst. Record it beside any long run.

`024e603` passed it too, and no query took over 21.4 s. Steal, recorded every 10 s, was 0.01 cores on average and 0.2 at
worst. The machine used 4.5 cores on average; why that is so much less was not looked into.

## What went wrong in the check itself
All of these were found before the full runs.

- A client that resumed from the acknowledged mark skipped pages of Trino queries, whose links acknowledge by
  themselves. The judge rightly said that results had not been read whole.
- `ip netns exec` gives its program a copy of the mounts. That kept other machines' disks alive through a power loss, and
  they came back still shut down. `nsenter --net` does not.
- `umount` sometimes found a disk busy, which ended two long runs before their last audit. It now tries again. The
  likely cause is a child of another thread that held a copy of the descriptor; that was not proved.

## Reviewing changed tests
Each change to an existing test was reviewed in the same way, apart from its author, after workers began to [borrow](borrowing.md) cached data.

- **The cascade test is as strict without a disk cache.** With one, a rebuild finished while the store was held in five
  of six trials (three of them gave new workers 4 s to inherit). One trial had tasks rebuilt twice, and each first copy was on a worker that the test had killed.
- **Borrowing had also broken the leak test**, which ran its query once before it held one of that query's files. The
  hold then caught no request in six trials of six, against one of six with `--borrow never`. So the "live" query
  ended, and its outputs were rightly collected: the test failed, or passed without testing. Its first query now reads
  other tables, and it asserts the stall. Every other test holds a file before anyone has read it.
- **The 18 answers newly pinned in the SQL corpus are DuckDB's**, though two percentiles differ in the last bit.
- **The simulator's upload of a discarded output now stores nothing**, as the real worker aborts it. No checker changed.
  An aborted upload that lands all the same is no longer modelled.

### The changes since 0.2
A reviewer who had written none of them read the lines that were removed from `tests/faults`, `check/` and the simulator's checkers since `30fea0d4`.
No check of rows was lost. Most expectations that became `COMMIT_UNKNOWN` follow [the new commit](rest-commit.md), and each is still one exact ending.

**Five tests had become weaker, and are as strict again.** The engine passes them all. None was tried against a broken engine.

| test | what had been lost |
|---|---|
| Reruns are counted though their owner is lost | It waited for two appends, which an idle query makes every 10 s, so it no longer showed that launches are recorded each second. It now waits for 3 s of the query's age. |
| A coordinator that wakes ages nothing | It waited 1.4 s for the silence to be noticed, of the 2 s in which the clock can be hurried. It wakes the coordinator at once again. |
| A commit is taken over with another catalog | The case of a `CREATE` whose private table had already been made |
| A lost rename is taken over by another way | It saw only that the old name was there. It reads every name's rows again. |
| Two drops of one schema | That they leave nothing in the catalog |

**Looser for a reason.** The cascade test allows pieces, and rebuilds that the scheduler counts as moved. Five files that silence no node have slower failure detectors.
Two bounds of 30 s on a skewed clock allow for the time that a node waited for a core. Two seeds of the simulator that were expected to fail gave way to scripts.
[The second mend of the durability test](tests-and-luck.md#an-owner-with-nothing-to-leave-behind) is as strict as the old test: only its victim is chosen differently.

**Looser than they need be**, at the time of the review:

- The check's mover gives up both names after *any* rename through REST that did not complete. So it no longer sees one that failed for certain strike a name that is used again.
- The check excuses `COMMIT_UNKNOWN` for a rename that was not made whenever any fault of a coordinator or of etcd overlaps it. Only the 90% that must complete bound how often. This and the last [were closed later](tighter-check.md).
- The simulator excuses `COMMIT_UNKNOWN` without asking whether a request was ever sent, if the table is gone or the catalog was out of reach. After a long cut it does so even for a read.

**Six promises are narrower**, and [the changelog](../docs/releases/0.3.md#promises-that-are-narrower) has them.

| id | the behaviour | was the narrowing planned? |
|---|---|---|
| A14, X2 | Changed, with reuse | Yes |
| B4, W2 | The old text was untrue. `COMMIT_UNKNOWN` is also more common. | Yes |
| W3 | Changed. The old text was [untrue after a restore](bugs/writes/writes-restored-while-its-catalog-is-down.md), but held after a mere restart. | No. It follows from the rule that nothing is guessed. |
| W5 | Changed, by [leases](leases-on-files.md), also for a cluster that has no copy | No. It follows from the rule that a copy deletes nothing that its original commits. |
| L7 | Changed: [proofs of a 429 have a budget](ledger-overload.md). 0.2 already said 503 while an earlier request was in doubt. | No. It follows from answering refusals from memory. |

A test that stops a query by holding the store should assert that the query stopped.

## Widening it
The check had passed engines that computed a `WITH` query once for each mention and read spill files without a checksum: its
workload had no such query and never spilled. Both were added, again without reading the engine. Runs from
before and after cannot be compared query for query.

- **Named twice.** Each of nine queries has one right answer provided that all mentions see one execution, so DuckDB can
  still judge it. On `81ccc44`, without any fault, eight gave wrong rows: seven in three tries of three, and one in two.
  The ninth uses one subquery's column twice, and was right there. The first form of the query with ties was right there too,
  until its two mentions were given different columns.
- **Spill files** live for moments, so the fault looks every 10 ms and flips one bit in three of ten. It counts if the file was
  still there afterwards. That does not prove that the bit was read, but in the first 90 s, three such faults made the
  workers log 581 failed checksums. The judge does not rely on those logs: an engine that noticed nothing would write none.
- **Nothing was loosened.** The new faults have lanes of their own, so a seed's earlier faults are unchanged, and neither they nor
  the new queries count towards the old floors on faults and unrepeatable queries. `DISK_FAILED` is retryable, yet fails the run,
  since only one machine's spill files are damaged at a time.

## An id is not an acceptance
Ten minutes on `c8f229e` gave ten violations, `never_lost` and `ends` for each of five queries. They were all of the statements with an
unknown column that went by Trino's protocol. The answer to a `POST` used to carry such an error. Now, as in Trino, it carries an id and
a link, and the link has the error. The judge took any `POST` without an error for an acceptance, while promise 1 speaks of an id
*and columns*. Three short runs had passed before, so they cannot have met the case.

The first repair followed the promise's words: no columns, and an error at the first link, is a refusal. A new forgery, an accepted query
that is lost just after its `POST`, showed that to be weaker, because no `POST` has columns. So the judge excuses only the one
statement that cannot be planned, and only with its own error. The same record then passed; the run was not repeated.

A client of Trino's protocol still gets an id for a refused statement that the API does not know.

## Writes
Writes, access rules, the audit log, zones, wrong clocks and a full store were added, also without reading the engine.

- **The table is its own witness.** Each snapshot names its query, so PyIceberg gives the order of the commits and the judge need not
  search for one. That order is held against the times at which clients saw things, and each snapshot's rows against DuckDB's.
- **The first form of the wrong clock was a wrong fault.** libfaketime also shifts the clock of `pthread_getcpuclockid`, so workers that
  were 11 minutes behind measured negative processor times. A debug build's coordinators then all panicked on overflows, again at each
  start. No wrong wall clock does that, so only coordinators are skewed now. But it showed that they trust a worker's figures.
- **The second form found a bug in its first 90 s.** Once the coordinator that was ahead had committed to a table, the others' snapshots
  were refused as older than the last: 49 of 162 writes failed with `COMMIT_CONFLICT`, and replacements with `INVALID_QUERY`. No row was wrong.
- **The judge was wrong once.** It wanted the API's row with a count of 0 from a `DROP` by Trino's protocol too, which, as in Trino, gives an
  `updateType` and no columns. For the same reason it took a cancel after that result for one before it. It now demands that very shape, and the
  row from the API. The records were judged again: that of `cde2369` went from 75 violations to 70.

## A stricter judge
`6e38e5b` passed this check while it broke 55 of [the 103 promises](../docs/guarantees.md). Partly the load lacked their requests and faults, and partly
the judge excused too much. Each of these is now a violation, and has a forgery:

- `NOT_REPEATABLE`, `NO_PROGRESS`, `OUT_OF_MEMORY`, `DISK_FULL` or `VERSION_GONE`; and `OUTPUT_LOST`, unless the store lost something of that query's time.
- A node that exits unasked, with any code.
- A 503 on the link of a read by Trino's protocol.
- A value of another type than the oracle's, such as `1.0` for `1`. One oracle had `0` for a difference of doubles, and now has `0e0`. Rules that
  judge one of several right answers still compare as Python does, and the columns' declared types are still not judged.
- Expiry sooner than the retention after the query was last seen live, and not only after its submission.
- Outputs of ended queries, and pages or records of expired ones, that are still in the store at the end.

The machines also stay up longer after a longer run, so that its inspection has time. The clients' 240 s are unchanged. The first long run
under this judge [found a bug](bugs/cluster/promises-late-outputs-stay.md).

## The runs of the first round of fixes
Every node was its own process, on one machine of 32 cores with a load of 30 to 340. Each seed was run once. Beside `check/`, three searches that are not part of the project were used:

- **The recorder** has three coordinators and four workers under HTTP, the shell, Python, Trino sessions, writes, limits and paused results. Its judge excuses no failure.
  Its *harder* form adds requests for later pages, unread limits of 0 or 1 byte, queries near their limits, two workers that the store refuses or
  that cannot reach it, and a coordinator that sleeps for 25 s or loses the store for 20 s.
- **The storm** has two or three faults at once under checked queries, and then looks for leaks.
- **The history of writes** loses, repeats, refuses and delays the requests of commits, while nodes fail.

| commit | search | seed | seconds | queries | faults | verdict |
|---|---|---:|---:|---:|---:|---|
| `6e38e5b` | recorder, with failing disks | 91010 | 150 | 821 | 68 | Passed |
| `6e38e5b` | storm | 91011 | 150 | 766 | 128 | Passed |
| `6e38e5b` | check, old judge | 91012 | 150 | 1,575 | 98 | Passed |
| `06fa604` | check | 91022 | 780 | 8,403 | 532 | **Failed**: [four outputs stayed](bugs/cluster/promises-late-outputs-stay.md) |
| `3340e20` | harder recorder | 91034 | 150 | 559 | 65 | **Failed**: one paused result never gave page 0. This build had none of the fixes for those; which of the bugs it was is not known. |
| `5232f91` | history, REST | 91046 | 90 | 224 writes | 281 | Passed |
| `7edbccf` | check | 91052 | 120 | 1,283 | 78 | Passed |
| `7edbccf` | recorder, embedded, with TLS and power cuts | 91053 | 120 | 313 | 49 | **Failed**: a worker exited with 1. Its disk was filled in the moment of its start, which is presumably why; its log was not kept. |
| `7edbccf` | history, warehouse | 91057 | 90 | | | **No verdict**: its five clients crashed when no coordinator was up, so it did not know their last writes. It now waits. |
| `6e7944c` | harder recorder | 91064 | 140 | 469 | 53 | Passed |
| `6e7944c` | storm | 91061 | 140 | 608 | 126 | Passed |
| `6e7944c` | history, warehouse | 91077 | 90 | 253 complete writes | 1,087 | Passed |
| `e9afc92` | check | 91082 | 150 | 1,614 | 103 | Passed |
| `e9afc92` | harder recorder | 91084 | 150 | 455 | 54 | Passed |
| `e9afc92` | history, REST | 91086 | 90 | 265 writes | 261 | Passed |
| `e9afc92` | storm | 91081 | 150 | 934 | 119 | Passed |
| `e9afc92` | check | 91092 | 700 | 6,813 | 489 | **Failed**: [one query never ended](bugs/recovery/promises-recovery-never-ends.md). Three denied writes whose first try was in doubt became failed queries, which `rules_hold` now allows if they never ran. |

Two more were not judged: the recorder's first start found no S3 service, and its last was stopped at once to make room. No run had a wrong row.
None had hostile users beside sound ones, a coordinator that the store refuses, or DDL through a REST catalog under faults.

**Upgrades** followed docs/operations.md on etcd and S3, under reads, inserts and DDL in a warehouse and a REST catalog, with a paused export, and with a worker and a coordinator of the
outgoing version killed.

| from, to | verdict |
|---|---|
| `6e38e5b`, `5232f91` | **Failed** with malformed messages: the engine version had not been raised yet, so the two builds worked on one query. |
| `6e38e5b`, `e9afc92` | Passed: 150 reads, 133 inserts and 46 rounds of DDL, none lost, doubled or failed. Old results stayed readable. |
| The same, and back | **Failed** on the way back: one query, by its time the paused export, never ended. A coordinator of `6e38e5b` [cannot tell an owner of another version about a reader](bugs/recovery/faults-03-reader-cut-off-from-the-owner.md). |
| The same, with that export read at its own version's coordinators | Passed both ways: 212 reads, 229 inserts and 81 rounds of DDL. |

## The harsh form
[It adds](../check/README.md#a-harsh-run) the requests and faults that the runs above lacked. Each seed was run once, on the engine of `cd2f98c`, with a load of 30 to 160.

| form | seed | seconds of churn | queries | faults | verdict |
|---|---:|---:|---:|---:|---|
| plain | 7102 | 600 | 5,139 | 419 | Passed |
| harsh | 7101 | 300 | 4,263 | 280 | **Failed**, with 18 violations: all four below, and two of the judge's own |
| harsh | 7103 | 300 | 4,678 | 270 | **Failed**, with 16: the first two again |

No row was wrong or lost. Of 311 time limits in the first two runs none struck early, as some had on `053170b`. Each of these was then shown alone, with a control:

- A write through REST failed with a final `PERMISSION_DENIED` when the store refused only its owner.
- A write by Trino's protocol was withdrawn at its catalog's first error, and not after 20 s, if a request for its link had been hung up.
- An ended query had no audit line for as long as its owner alone was without the store.
- A `RENAME` through REST that was in doubt, and lost a race for its table, ended with `COMMIT_UNKNOWN`.

**The judge's own.** It gave a write 30 s in a siege of 45, while an owner whose requests hang [gives a commit a minute](bugs/writes/promises-21-cut-off-owner-keeps-commit.md), and no promise
asks for less. To excuse such writes would have left the handover unchecked, so those two sieges now last 90 s, and a write has 75.

## The first full runs
| commit | where | minutes | seed | queries | complete | after a takeover | after re-run tasks | faults | violations |
|---|---|---|---|---|---|---|---|---|---|
| `fbb0175` | a busy 32-core machine | 60 | 2026 | 32,960 | 31,118 | 2,592 | 5,391 | 1,982 | 0 |
| `fbb0175` | 9 VMs | 20 | 2027 | 12,115 | 11,495 | 506 | 1,325 | 583, plus 24 machines' power and 12 partitions | 0 |
| `1c69b1e` | a busy 32-core machine | 33 | 2026 | 17,500 | 16,443 | 1,526 | 2,916 | 1,090 | 0 |
| `1c69b1e` | 9 VMs | 20 | 2027 | 12,316 | 11,639 | 438 | 1,228 | 580, plus 21 machines' power and 10 partitions | 0 |
| `09e5974` | 9 VMs | 20 | 2027 | 12,063 | 11,442 | 547 | 1,313 | 584, plus 11 machines' power and 5 partitions | 0 |
| `00c0369` | 9 VMs | 20 | 2027 | 12,297 | 11,670 | 593 | 1,422 | 580, plus 26 machines' power and 11 partitions | 0 |
| `00c0369` | an overloaded 32-core machine | 60 | 2026 | 29,180 | 27,260 | 2,949 | 5,399 | 1,979 | **38 too slow** |
| `d1edae4` | a busy 32-core machine | 40 | 2026 | 21,961 | 20,732 | 1,951 | 3,765 | 1,324 | 0 |
| `d1edae4` | 9 VMs | 20 | 2027 | 12,156 | 11,500 | 627 | 1,455 | 583, plus 24 machines' power and 11 partitions | 0 |
| `f3f4dbb` | a quiet 32-core machine | 60 | 2026 | 34,090 | 32,169 | 2,653 | 6,067 | 1,982 | 0 |
| `f3f4dbb` | 9 VMs | 20 | 2027 | 11,878 | 11,200 | 766 | 1,902 | 579, plus 31 machines' power and 24 partitions | 0 |
| `024e603` | a quiet 32-core machine | 60 | 2026 | 35,539 | 33,583 | 2,284 | 5,939 | 1,988 | 0 |
| `024e603` | 9 VMs | 20 | 2027 | 11,844 | 11,226 | 740 | 1,736 | 577, plus 32 machines' power and 26 partitions | 0 |
| `c8f229e` | a busy 32-core machine | 10 | 2026 | 6,649 | 6,271 | 593 | 2,132 | 401 | **10, by a mistake of the judge**; 0 once mended |
| `8f70b95` | a busy 32-core machine | 9 | 2027 | 6,124 | 5,756 | 605 | 2,136 | 372 | 0 |
| `cde2369` | an overloaded 32-core machine | 1.5 | 1 | 969 | 907 | 96 | 272 | 56 | **70, of writes under a wrong clock** |
| `0618242` | an overloaded 32-core machine | 1.5 | 1 | 897 | 812 | 130 | 299 | 57 | 0 |
| `0618242` | an overloaded 32-core machine | 19 | 2029 | 11,730 | 10,941 | 1,528 | 3,865 | 783 | 0 |
| `0618242` | 9 VMs | 9 | 31 | 5,573 | 5,207 | 569 | 1,802 | 345, plus 15 machines' power and 5 partitions | 0 |

[The next section](#the-runs-of-02) has the runs of version 0.2, with those that failed. In the longer run of `0618242`, each of the 50 kinds of
fault struck at least five times, and the slowest query took 47 s. One got the retryable `OUTPUT_LOST`, just after saved outputs were deleted.
Of the complete queries, 2,724 had made up for a loss. That run also checked [writes](#writes), which the table leaves out:

| | |
|---|---|
| Writes | 2,244, of which 1,853 completed (444 after a takeover), 243 were cancelled, and 67 lost a race to create a table. The other 81 were not accepted. |
| Snapshots read back by PyIceberg and DuckDB | 1,677, one for each complete write to a shared table. No file was missing, and no data file left over. |
| Reads of written tables; changes of names; denied statements | 1,553; 176; 369 |
| Queries and writes in the audit log | 16,017, refused ones included. Each accepted one had one line with its final state. |

**`cde2369` failed.** After a coordinator whose clock was 11 minutes ahead had committed to a table, the others could not write to it: 52 of 174
writes got `COMMIT_CONFLICT`, and some replacements `INVALID_QUERY`. No row was wrong. `0c44d96` mended it. A long run on `cde2369` was
then stopped unjudged, after 12 minutes.

The run on `c8f229e` failed as first judged. Five statements with an unknown column got an id from Trino's protocol, then their error, and then 404
from the API. They had been refused, but the judge took the id for an acceptance.
[It was mended](#an-id-is-not-an-acceptance), and the same record judged again.

**`024e603`, of version 0.1, passed the full hour and the run on VMs.** Its slowest queries took 21 s
and 19 s. Each run was made once; one on `73a54c0` was stopped unjudged after 12 minutes.

**The earlier hour on `00c0369` failed**: 38 queries took longer than the 180 s that the check allows. All of them
completed within about five minutes, and no row, page or acknowledgement was wrong. The machine was short of CPU for
those ten minutes, and what took it is not proved. A shortage reproduced the failure, and the same faults with enough
CPU did not ([journal](#the-hour-that-failed)). The last two hours had enough, so they do not
show that the engine now copes better with too little.

In each hour, all 40 kinds of fault that it then had struck at least 18 times, including a power loss of all seven machines of the engine
and etcd at once. Queries that did not complete were cancelled, never accepted, wrong on purpose, or got `SNAPSHOT_GONE`
on the table that is overwritten. Two each on `00c0369` and `d1edae4`, three on `f3f4dbb` and one on `024e603` got the
retryable `OUTPUT_LOST`, during or just after damage to saved outputs.

**It has led to two fixes in the engine, and it has missed some bugs.** One is that of the clock. The study of the failed hour found the collector
looking into emptied folders on every pass. But the check had only 25 shapes of SQL (now 43), and passed `fbb0175` and `f3f4dbb`, in
which [other searches](../docs/sql.md) then found wrong answers. It then allowed any `OUTPUT_LOST`, so it could not see
[a race that caused one needlessly](stale-not-found.md).

## The runs of 0.2
Each was on one machine, under other load. No row was wrong, and no write lost or doubled.

| commit | form | seed | seconds of churn | queries | faults | verdict |
|---|---|---:|---:|---:|---:|---|
| `093fa24` | plain; harsh | 93101; 93102 | | | | **Failed**: two bugs, and time bounds at a load of 200 to 460 |
| `a0753e4` | plain | 93103 | 300 | | | Passed |
| `a0753e4` | plain | 7301 | 3,600 | 35,057 | 2,510 | **Failed**, by a mistake of its own |
| `a0753e4` | harsh | 10601 | 600 | 6,745 | 533 | **Failed**: files blamed by [a part of the fleet](bugs/recovery/faults-file-blamed-by-part-of-the-fleet.md), [a denial of one coordinator](bugs/recovery/promises-bucket-refuses-one-coordinator.md), [overtaken renames](bugs/writes/writes-own-statement-overtakes-a-rename.md) |
| `01305f7` | plain | 7301 | 3,600 | | | **Failed**, by a second mistake of its own |
| `debd1b2` | harsh | 10601 | 600 | | | **Failed**: the first form of that first fix never ended under churn, and [searches were slow](bugs/writes/writes-search-in-a-busy-catalog.md) |
| `96443f8` | harsh | 10601 | 600 | 8,401 | 536 | **Failed**: two renames that were taken over after a rival had won [ended with `COMMIT_UNKNOWN`](bugs/writes-overtaken-rename-is-unknown.md) |
| `d0b8610` | plain | 7301 | 3,600 | 36,624 | 2,515 | **Failed**: one query on an overwritten file [took 256 s to fail](bugs/recovery/faults-bad-file-fails-late-under-takeovers.md) |
| `c3ea485` | harsh | 10601 | 600 | 8,101 | 532 | **Failed**: one more such rename, and [a collected page that was called lost](bugs/recovery/promises-collected-page-is-called-lost.md) |
| `9d9a53d` | plain | 31517 | 3,600 | 37,713 | 2,466 | Passed |

**Its own mistakes.** It gave a notice to a coordinator that was still starting, got no answer in 2 s, and took that for no notice. The node read it later, drained and exited,
which counted as a crash. Now such a notice is enforced like any other. A first reviewer found that this hid a crash in between; that was mended, and a second found it as strict.

And a read got no answer, a 503 and then `TABLE_NOT_FOUND`, so its client went on to rename a table to that name. The first request was accepted 12 s later and read that table, as
[guarantees.md](../docs/guarantees.md) allows for a read. Only such a read may now see a later state, up to its acceptance. A new forgery shows that bound, and a reviewer found the rest as strict.

## What it does not reach
Eight workers are not a fleet: storms and cascades at scale are left to the simulator and to docs/scale.md. No query
that completes has more than some seconds of work, or spills more than megabytes. The SQL is 43 shapes, so wrong answers of the
SQL itself are other tests' business. When `EXPLAIN` was last asked, of the first 25, none made a range-partitioned join, which
`tests/faults/test_shapes_in_flight.py` puts under faults. None has a band join, a window frame with an offset, `string_agg` or
`array_agg`.
[check/README.md](../check/README.md) lists each promise that is not checked.
