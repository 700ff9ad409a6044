# Through REST, a `DROP SCHEMA ... CASCADE` within ten minutes of a `COMMIT_UNKNOWN` in that schema can stop half way
Kind: promise. State: fixed.

**Found by** an independent test of [the guard against late requests](../../late-requests.md).

**Showed.** It dropped some tables and ended with `COMMIT_UNKNOWN`, where the manual promises a plain refusal. In one run, a cascade with two such tables and another
held-back statement waited for each other until one failed.

**Cause.** Each step of a cascade was checked by itself, and drew a new ticket for the guard's lock. A rival that had queued between two steps waited for the first, and the second for the rival.

**Fix.** The first step is held back if an outstanding request could undo any step. All steps share one place in the lock's queue.

**Test.** `tests/faults/test_late_requests.py::test_a_cascade_that_is_held_back_drops_nothing`, and the next two there
