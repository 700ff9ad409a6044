# Commits to one table held up those to one table in 32
Kind: hang. State: fixed.

**Found by** an independent test of long runs and scarce resources.

**Showed.** Behind 48 `UPDATE`s of one table, `INSERT`s into three others waited for over 80 s.

**Cause.** Commits took turns by one of 32 locks, chosen by a hash of the name.

**Fix.** Each table has a lock of its own, while a commit holds or awaits it.

**Cost.** The 32 locks also bounded the commits of one coordinator. The windows of requests and the budget of memory now do that alone.

**Test.** `tests/faults/test_stalled_commits.py::test_a_slow_commit_holds_up_no_other_table`.
