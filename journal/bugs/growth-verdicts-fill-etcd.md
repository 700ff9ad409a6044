# Each write without rows keeps a key in etcd for a day, outside its user's share, so one user can fill etcd
Kind: hole. State: open.

**Found by** an independent check of clients' requests against the promises.

**Showed.** 900 `COMMENT`s kept 1.56 MB, with a share of 1 MiB.

**Cause.** Such a verdict goes only with its note, when the query expires. `LedgerQuota` does not count verdicts.

**Fix.** Not tried yet.

**Workaround.** Lower `--retention-seconds`.

**Test.** `tests/known_issues/test_growth.py::test_the_verdict_of_a_write_without_rows_leaves_the_ledger`.
