# Expiries took over 30 s in a busy catalog of 200 tables
Kind: promise. State: fixed.

**Found by** the harsh check.

**Showed.** Expiries and removals of orphans outlasted the check's limit, in sieges that did not touch them, and 59 `DROP`s ran out of their ten seconds.

**Cause.** In a catalog that keeps changing, an expiry loaded every table up to nine times, and a `DROP` six. Each of the statements that ran side by side did so for itself.

**Fix.** [Four and three times](../../deletion-gate.md#who-else-has-a-file), no table of a warehouse, and a coordinator's checks share their loads. The harsh check has not been timed since on a quiet machine.

**Test.** `tests/test_shared_files.py::test_checks_that_run_side_by_side_share_their_loads`
