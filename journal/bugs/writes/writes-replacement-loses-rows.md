# `CREATE OR REPLACE TABLE t AS SELECT ... FROM t` drops the rows that others insert meanwhile
Kind: loss. State: fixed.

**Found by** a trial of `30fea0d4` beside Trino, following the advice in the error for `DELETE`.

**Showed.** Beside a feed, 9 of its 10 acknowledged rows were gone, with no error.

**Cause.** The query reads the snapshot of its acceptance, and the commit replaced whatever the table held by then.

**Fix.** The intent records the snapshots at which the query read its own target, found by UUID among all its tables. Each round of a commit,
after the look for its own receipt, fails with `COMMIT_CONFLICT` unless only compactions and empty appends lead from those to the current snapshot.
Comparing the ids alone would fail every replacement beside another engine's upkeep. A read of an old version is a restore and is not recorded;
`main` and `now()` are no old versions. The intent has a new variant, since an older build would ignore a new field. The advice is gone.

**Cost.** Beside a steady feed such a replacement may never succeed. A copy of the table's folder has the same UUID, so to restore from one takes `FOR VERSION AS OF`.

**Test.** `tests/faults/test_lost_updates.py`
