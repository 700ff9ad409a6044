# Checking changes of rows, reuse, masks and the archive under faults

## The problem
[The independent check](independent-check.md) only appended to tables and replaced them. It sent no `UPDATE`, `DELETE`, `MERGE` or procedure, had no
mask or row filter, and never read `system.runtime.history`. It met reuse by chance alone: 22 of 879 queries in 90 s on a quiet machine, and 0 to 9 on a busy one,
where its floor is 2. Nothing showed that a query which it sent again had been archived.

## The design
**The order of changes.** No change is idempotent and no two commute, so the oracle needs the order of the commits, and expiry erases that.

| option | |
|---|---|
| Search for an order that explains the reads | Not built. Twenty writes overlap in an outage, and the search grows exponentially with those. |
| Let each change append its marker to a column | Not built. A delete leaves no trace. |
| Keep the whole metadata log, and take the union of its snapshots | Chosen. The existing checkers of snapshots then apply unchanged. |

DuckDB runs the same text in that order. Each count, each read and each snapshot that is left must agree with it. The guest's reads are held against the same versions, through
a subquery that has the filter and the mask.

**Reuse.** One user sends the same read before and after a change, and dashboards are sent three times. Reused results rose from 9 to 27 in 90 s on the same cores.

**The archive.** A query in the history is in the archive. The last 400 of those are sent or read again.

Each new checker has forgeries, 22 in all. Floors on rare events, such as compactions, hold only from ten minutes on.

## The runs
All but the last were of `099dc389`, on 8 cores of a machine whose load was 100 to 270. Those are too few. The unchanged short form had a median latency of 2.8 s and a p95 of 25 s there,
against 0.55 s and about 6 s on a quiet machine. In one sample the workers' threads waited for a core five times as long as they ran.

| form | seed | seconds of churn | verdict |
|---|---:|---:|---|
| harsh, unchanged; and plain | 47001; 1 | 180; 90 | Run side by side by mistake. The first was stopped with 27 time-outs, and the second **failed** its floors and on the second mistake below. |
| plain, three times as it was changed | 1 | 90 | Passed |
| plain, unchanged | 1 | 90 | Passed |
| harsh, with its sieges | 47002 | 120 | **Failed**, with 11 violations. No row was wrong. |
| plain | 47101 | 800 of 3,600 | Stopped, with 62 time-outs in 6,455 statements. Their pages and errors were right; the written tables were not judged. |
| plain | 47101 | 2,460 | **Failed**: 76 time-outs, and two of the new floors (23 of 41 compactions, 61 of 205 snapshots expired). No other checker objected. |
| plain, on `95387192` | 1 | 90 | Passed |

The run of 2,460 s had 12,836 queries, 2,144 writes, 152 complete changes of rows and 1,721 faults. All 76 late statements completed with the right rows, the slowest after 363 s.
Want of CPU is their likely cause, but that run was not repeated with more. Nor were the two floors ever tried on a quiet machine.

**In the engine:**

- A kept result was copied whole for a query whose `result_max_unread_size` was smaller, so it did not pause. It is now reused only within that limit.
- After a takeover, each write looks for its receipt in every record of the warehouse since its acceptance, and writes to different tables each read those for themselves. They now share
  the reads. That was found by reading the code, and its gain was not measured.
- Not mended: one table takes one commit at a time on each coordinator, and a change of rows takes about a dozen round trips. With 47 waiting, a starved store and owners that lasted 20 s, the table made one commit
  in about six seconds, and a write waited ten minutes.
- Not mended: while workers keep being lost, a query on an overwritten file made up to 344 attempts, which slows all others. That was [mended later](bugs/recovery/faults-bad-file-fails-late-under-takeovers.md).
- Not mended: an expiry took 50 s in a siege, where 30 are allowed. It twice waits for all submissions under way, and those through the check's REST catalog then took over 8 s.

**Not explained:** the audit log could not be read during the attacker's siege. The check did not record why, and now does.

**The check's own mistakes:**

- Its REST catalog did not know format version 3, so four creations never ended.
- The judge expected a count from a procedure by Trino's protocol, which has none.
- It took the files of a change that was taken over and then met a conflict for strays, though [docs/writes.md](../docs/writes.md#what-is-promised) lets them stay for an hour or two. Only those, and only through REST, are now spared.
- A client that gave up on creating the next table tried that name for ever, so all changes went to one table. And up to 24 clients sent them, whatever the table could take.
  Now each try has a new name, and five changes at most are under way.

## The hour that failed, and its repeat
| build | form | seed | seconds of churn | queries | faults | verdict |
|---|---|---:|---:|---:|---:|---|
| `95387192` | plain, 16 cores | 47201 | 3,600 | 33,083 | 2,503 | **Failed**, with 5,456 violations. Pages of complete queries could not be read, and so did not match the rows by Trino's protocol. |
| `b14c1d34` | plain, 16 cores | 47201 | 3,600 | 38,267 | 2,511 | Passed: 5,386 writes, 535 changes of rows, 469 snapshots expired, 124 forgeries caught |
| `b14c1d34` | harsh | 47002 | 600 | 8,138 | 537 | **Failed**, with 4 violations. No row was wrong, and 165 forgeries were caught. |
| `b14c1d34` | harsh, 32 quiet cores | 47002 | 600 | 7,990 | 538 | **Failed**, with 14 violations. No row was wrong, and 165 forgeries were caught. |

**The first failure was the check's.** Its eight auditors visit each ended query, and they fell behind the 600 s for which a result is kept. That run's record is lost, so the evidence is indirect:

- In an unchanged run of 20 minutes, seven or eight auditors were always busy, and their lag grew from 50 to 104 s.
- A scaled-down reproduction, made apart from that diagnosis, gave the three commonest violations as 117:111:35, where the hour had 2,385:2,310:749. Of its 263, 262 had a 410 at their first audit.

There are now 48 auditors, and `visits_keep_up` fails a run in which they lag. In the repeat the latest visit was 6 s late. With so many auditors, slow reads of the archive can go unnoticed.
The failed hour also had 11 time-outs and too few expired snapshots. Those are not explained, and did not recur. One run between the two was stopped after 21 minutes, because the engine changed.

**Writes slowed during the hour that passed**, from a median of 1.7 s to 8–15 s after 25 minutes. The slowest took 153 s of the 180 allowed. SeaweedFS's filer then used 375% of its four cores, and had 19,387 empty folders;
`_catalog` had 4,756 records. Neither is proved to be the cause.

**The first harsh run** shared its cores with a sweep of seeds for ten minutes. Its record is lost too.

- One `expire_snapshots` had not ended after 77 s while one coordinator's store stalled, and another after 30 s while three workers were refused the tables.
- One private name of a table stayed in the REST catalog.
- The audit log was read in only seven of the eight sieges.

**The second** was made to find the causes. Neither the engine nor the check was changed for it, or after it.

| violations | cause |
|---|---|
| Six late writes, and a late line in the audit log | [They were queued at the coordinator whose store stalled](bugs/recovery/faults-queue-stays-with-a-cut-off-owner.md). The first guess, a row of time-outs within the commit, was wrong: their status said `admission`. |
| Four late expiries | Their status said `committing`, and [an expiry waits for every submission](bugs/writes/writes-expiry-awaits-every-submission.md). A test shows that wait; the record does not say which submission each waited for. |
| Three private names | They were of two creations that were taken over while they committed, and then failed with `ALREADY_EXISTS`. docs/writes.md lets such names stay for an hour or two. The check spares such a write's files, but not its names. |
| The audit log unread in the attacker's siege | The read broke off 21 s into the next siege, which stalls the store of the coordinator that it had asked. It was due 12 s before that siege. Why it was so slow is not known. |
| A `DROP` that took 33 s in the attacker's siege | Four of its submissions passed the client's 8 s, as did others through the REST catalog then. Why is not known. |

## The harsh runs of `41e9b630`
Each had 600 s of churn and the sieges, on 14 cores of a shared machine whose load was 50 to 200. No row was wrong or lost, and each caught its 182 forgeries.

| seed | queries | writes | faults | verdict |
|---:|---:|---:|---:|---|
| 47002 | 6,479 | 1,936 | 534 | **Failed**, with 10 violations |
| 50901 | 6,216 | 1,894 | 537 | **Failed**, with 2 violations |

| seed | violations | cause |
|---:|---|---|
| 47002 | Nine statements did not find a view | [The gateway replayed two requests of an earlier `DROP`](bugs/writes-replayed-drop-takes-the-next-table.md), which hid the view until a sweep. That stays open, and can fail any harsh run. |
| 47002 | The audit log was read in seven sieges of eight | [Every read took 13 to 25 s](bugs/security/security-audit-log-is-read-slowly.md), and one ran into the next siege. Mended since. |
| 50901 | One submission got 403, which two checkers count | [Its coordinator alone was refused, and then the store went down](bugs/recovery/promises-denial-is-final-in-an-outage.md). Mended since. |

Neither run had a late statement, a late expiry or a private name, as earlier ones with these seeds had. The check was not changed.

A fresh seed, 61733, ran on `76d68f35` beside the tests. It **failed** for [one slow expiry](bugs/writes/writes-expiry-starts-its-check-anew.md).

## The hour of `41e9b630`
Seed 81004 had 8 cores, which builds, tests and a harsh run also used, at a load of 100 to 330 on the machine's 32. It **failed**: 80 reads and 12 expiries took over 180 s, and it made 36 compactions of the 60 required, and expired 109 snapshots of 300.
All but two of the slow reads began in two spans of 13 and 8 minutes, when the load was highest, and many ran hundreds of tasks again. That points to a lack of CPU, and does not prove it. No other checker failed.

Seed 81005, on `b8157cb7`, had 12 cores beside the tests, at a load of 50 to 300. No read was late, and no unused file stayed. It **failed** for [two slow expiries](bugs/writes/writes-expiry-starts-its-check-anew.md).

## The changes to the checkers since 0.2
- **Looser than it had to be, and mended:** where a statement of a race had ended unknown, each name could be explained by another order. So a rename could lose its table under both names
  unnoticed. Now one order must explain the reads in turn, and a forgery shows that.
- `COMMIT_UNKNOWN` was never accepted in 0.2. Each cause that is accepted now is in docs/writes.md.
- The simulator's `rebuilds.rs` lets an output be made again from the notice on, but only if it is unsaved, cannot be saved in time at 5 MB/s, and is wanted beyond the deadline. That bounds a cost
  and no answer, and it stays.
