# `holdfast attach` after a Trino client had died skipped rows that nobody had seen
Kind: wrong. State: fixed.

**Found by** a tester of the clients.

**Showed.** A JDBC reader was killed after 10 rows of 20,000. `attach` printed none, and exited with 0.

**Cause.** A request for a page acknowledged the one before, but Trino's clients read ahead of their programs.

**Fix.** Only an explicit acknowledgement moves the mark. The check's judge no longer excuses a mark that nobody asked for.

**Cost.** `attach` prints such a result from its start.

**Test.** `tests/clients/test_failover.py::test_no_gap_and_no_duplicate_while_the_owner_and_workers_are_killed`
