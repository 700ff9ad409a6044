# Tightening the independent check

## The problem
After failing runs, [the check](../check/README.md) had been made easier in several places, and it never sent some statements.

| it was | so it could not see | it is now |
|---|---|---|
| Five changes of rows at once, where there had been 24 | A table whose commits queue | A harsh run also has a table in each catalog that gets bursts of 24. |
| 48 auditors, where 8 had fallen behind | A slow archive | `archive_answers_in_time` bounds the requests themselves. |
| The mover gave up both names after any `RENAME` through REST that did not complete, and the old name after one that did | A rename that strikes after its end | It gives both up only after `COMMIT_UNKNOWN`. A further mover also keeps the old name. |
| Any fault of any coordinator or of etcd excused an unknown `RENAME` | Nearly any needless `COMMIT_UNKNOWN` | It takes a takeover, or a fault of its own request or owner. |
| A `complete` procedure needed no snapshot | A procedure that does nothing | [procedures.py](../check/judge/procedures.py) demands the work that it is sure to have had. |
| Nobody sent `TRUNCATE`, a rollback, `remove_orphan_files` or a change of columns | Any bug of theirs | One client in each catalog does, beside changes of rows. |
| Five files of fault tests ran only with slow failure detectors | What a false suspicion does to them | Twelve cases also run with the defaults. They check rows, and not counts of reruns. |

All new load is in the harsh form. The short form gains only `compactions_do_their_work` and a comparison of columns, neither of which depends on time.

## The design
**A rename's owner** is the machine from which the gateway got its signature or its request. A status names the owner too, but Trino's clients see none before the end.

**The old name of a complete rename** cannot be safe from a gateway that replays an answered request later: that is [an open bug](bugs/writes-07-late-rename.md). So the gateway spares
the further mover's renames that one mishap. The other movers meet it as before.

**Whether a compaction had work** cannot be read from manifests, since most expire before the end. The snapshots' summaries stay in the metadata log. A branch is sure to have
something to merge if its last commit added a delete file, or added fewer rows than DuckDB then has in it. That must hold in every version that the compaction may have read.

**A warehouse's rollback** adds no snapshot. The inspector finds it in the metadata log, where the current snapshot changes to one that was there already. One client sends the rollbacks in turn,
so their order says whose it is.

**A wrong guess:** that `remove_orphan_files` with a threshold of 0 deletes an orphan that is two seconds old. It spares what is less than a minute older than a live write, itself included.
So orphans are now planted for later removals.

**Still not seen:** `optimize_manifests` is judged only if the snapshot that it read has not expired. Added columns stay NULL, so a rename that lost their values would pass.

## The runs
Each had 24 cores of a machine that did other work, at a load of 30 to 330. A trial is a harsh run whose sieges were cut to 3 s, so it says nothing of what sieges check.

| build | form | seed | seconds of churn | queries | faults | verdict |
|---|---|---:|---:|---:|---:|---|
| `1bc9c3bc` | trial | 61001 | 80 | 886 | 79 | **Failed**, with 7 violations. The engine's: an expiry that only its owner was denied, and private names that stayed. The check's: two orphans by the wrong guess above, and a floor and two forgeries that need whole sieges. |
| `1bc9c3bc` | trial | 61002 | 215 | 991 | 198 | **Failed**, with 7 violations. The engine's: a `remove_orphan_files` that only its owner was denied, a conflict with a new column, and a private name. Four statements were late, at a load of up to 160, which is their likely cause. |
| `1bc9c3bc` | plain, three times | 1 | 90 | 814 to 990 | 56 | Passed |
| Near `1a16cd12` | harsh | 47002 | 120 | 4,087 | 111 | **Failed**, with 36 violations, and 182 forgeries caught. No row was wrong or lost. |
| `71aa7ecf` | harsh, on 10 shared cores | 47002 | 600 | 4,913 | 533 | **Failed**, with 61 violations. No row was wrong or lost. |
| `71aa7ecf` | harsh, on 10 shared cores | 50901 | 600 | 4,382 | 537 | **Failed**, with 126 violations. No row was wrong or lost. |

The last two runs had fewer cores than the check asks for, and 171 of their violations are delays. The three slow reads that were looked at had waited for slots and changed owners often.
Whether the rest are more than starvation is not known, though about a dozen in the first were expiries and removals of orphans. Four violations are floors that so slow a run did not reach, and one a slow answer from the archive.
The others are the engine's: six of upkeep that failed while the store refused some nodes, two cancels that were told "too late" of writes that ended cancelled, two lost files that stayed, and a private name.

| violations of the run of 120 s | cause |
|---|---|
| 26 counts and reads of one table | The judge's. An `UPDATE` read a truncated table, changed no row, and committed after a rollback. Such a statement has no conflict, and is serial where it read. The judge now puts it there, if DuckDB too finds no row in a version that it may have read, and only in the tables that are truncated. That table was judged again, without objection. |
| Two expiries with `COMMIT_UNKNOWN`, one of which also had a snapshot | The store began to refuse their owner alone, so it could not check the other tables after the commit. No peer took them over. |
| Five expiries that had not ended after 30 to 41 s of a siege | Their status said `committing`. What they waited for is not known. The load was over 100 at times. |
| A `DROP` through REST that was not accepted after 32 s | Six of its submissions had no answer. Not explained. |
| Two private names | Not looked into. In the second trial, one was of a creation that was taken over and then failed. |
