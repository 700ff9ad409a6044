# Upkeep that runs by itself, as jobs

A table that got a commit every few seconds decayed unless somebody scheduled [the procedures](upkeep.md): 1,210 commits of 2 MB in all left 624 MB of metadata, and [tiles slowed until the workers were overloaded](tiles-limits.md).
[The manual](../docs/upkeep.md#automatic-upkeep) has the rules. Only the chosen options were built, and the others were judged on paper.

## A job is a statement
Its id has the table's UUID, the kind and a period of 5 s on the ledger's clock. It has no snapshot, since two coordinators see two of a busy table, and would run the job twice. Clients are refused such ids.
A coordinator submits only if no job of the table is announced or live, and if a look after that still finds work. Two that pass this on either side of a period's end both submit, and one then conflicts or does nothing.

The text has no parameter but `automatic => true`. With a threshold in it, a job that was found due for one table could expire another that had taken the name since. So the statement reads the switches from the table that it binds, and an expiry reads them again at its commit.
It runs as an admin, since a filter would make a compaction lose rows. Whoever may set the property may already run the procedures.

## Which tables are looked at
| option | verdict |
|---|---|
| Load every table of every catalog | Every cluster would pay for a feature that is off. |
| Only after the cluster's own writes | Misses a table that Flink feeds, and an expiry that falls due after a restart. |
| **Own writes; the names in the ledger; a listing where the catalog has the option** | Chosen. An idle table costs one load an hour, and no manifest is read while its snapshot stays. |

Only the first coordinator reads the ledger's names and lists the catalogs. If it alone cannot reach a catalog, the tables that only other engines write wait for it.

## Compactions and changes of rows
| option | verdict |
|---|---|
| Move a `MERGE`'s deletes to the new files | Nobody would wait or lose work. It needs each row's old and new position, and a commit that reads and writes delete files. |
| Let the `MERGE` put the old files back | Needs no waiting. But Java's incremental cleanup deletes the files that an expired snapshot removed, also if a later one has added them again. |
| A lock on the table | A long `MERGE` or a lost coordinator would hold up the others. |
| **The job gives way, by partition, and has the right of way for its first seconds** | Chosen. `jobs/right_of_way.rs` has the argument. |

Giving way alone starves the job: beside back-to-back `MERGE`s of a table without partitions, one is always live. With the right of way it drains them, and a user waits for as long as a small compaction takes.
What is left: a compaction of more than 3 s never commits a partition that is changed all the time, and is tried every 80 s. A statement can still conflict if its coordinator is frozen for 3 s just as it accepts it,
or in the instant of the commit if it names the table in a second catalog that lacks the first's option.

A partition is left out only if the rows of every partition add up exactly, since a foreign file may be listed under the wrong one. A user's `optimize` still fails as a whole, because erasure relies on it.

## What a job rewrites
With Trino's rule, a job every minute would copy a file of up to 100 MB each time. Size tiers copy a row fewer than 5 times on its way from 200 KB to 96 MB, and leave at most 7 small files, in the unit test's model.

## Expiry
Seven days of a commit every 5 s are 120,000 snapshots, or about 100 MB that each commit writes again. So a table that names no age keeps its latest 1,000, and all of the last hour. One that names an age gets exactly that.

Through REST an expiry adds a snapshot, so one that removed a single snapshot would make itself due for ever. It needs two.
A job's expiry skips the two checks of other tables that only inform its user, which leaves the collector's. That one still loads every table of every server catalog for each expiry, so beside a large one use `--assume-unshared`.

## Figures
All are of one run of the dev build, on 32 cores whose load went from 26 to 150. Times follow that load, so trust the counts and bytes.

`python -m bench upkeep --commits 4000 --ledger folder` commits one row four times a second, with an age that keeps 200 snapshots. Each line has the medians of 200 commits. No run without upkeep was made, and none of 20,000 commits.

| commits | a commit, ms | a tile, ms | metadata, MB | files | snapshots | CPU of all nodes for a commit, ms |
|---|---|---|---|---|---|---|
| 400 | 118 | 51 | 46.9 | 13 | 214 | 182 |
| 1,000 | 115 | 54 | 57.9 | 14 | 234 | 220 |
| 2,400 | 94 | 50 | 57.8 | 13 | 233 | 194 |
| 2,800, the slowest | 276 | 125 | 41.4 | 9 | 188 | 278 |
| 4,000 | 178 | 81 | 58.0 | 14 | 233 | 247 |

With default settings, a table of 150 commits and an age of 10 s had 1 file and 14 snapshots 9 s after upkeep was turned on, and 1 snapshot after 39 s. The replaced files had left the disk after 74 s.

A REST catalog of 2,000 empty tables with the option took 2,003 requests in the first 30 s, and then 2 in each 30 s, besides a load of each table whenever its idle time had doubled.

## An independent check
Five tables, in a warehouse and through REST, each had a writer that kept a model and a reader that compared with it. The writers ran 15 kinds of statement, with rollbacks, renames, and PyIceberg's appends and tags among them.
The age was 3 s, and one of three coordinators was killed or frozen every 20 s. In two runs of three minutes, before and after the fixes below, no answer was wrong, no file was missing, and no statement failed but for a snapshot that had expired before it was sent.
Then 20 statements were each held at their commit while each kind of job ran, and none failed.

Three faults were found by reading, and then shown: [an age that counted from the commit](bugs/writes/writes-job-expires-what-was-just-current.md), [a compaction that outlived its switch](bugs/writes/writes-job-outlives-its-switch.md),
and [a late acceptance](bugs/writes/writes-late-acceptance-meets-a-job.md). For the last, a compaction could give way to any coordinator that is silent. One frozen peer would then stop all compactions, so the statement looks again instead, and the compaction vetoes what the silent one has under way.
