# Each write without rows keeps a key in etcd for a day, outside its user's share, so one user can fill etcd
Kind: hole. State: fixed.

**Found by** an independent check of clients' requests against the promises.

**Showed.** 900 `COMMENT`s kept 1.56 MB, with a share of 1 MiB.

**Cause.** Such a verdict goes only with its note, when the query expires. `LedgerQuota` does not count verdicts.

**Fix.** Every verdict goes once its write has been collected, as that of a write with rows did. Later looks take the log from the archive.
Only a table that has really been dropped keeps its verdict longer, for the hour until its files go.

**Not done.** The share still does not count verdicts. Their keys do not name a user, and their number now follows the rate of commits, and no longer the day's sum.

**Test.** `tests/test_growth.py::test_the_verdict_of_a_write_leaves_the_ledger_unless_a_dropped_table_waits_for_it`.
