# The shell and Python reported a write as refused, and a frozen coordinator then made it
Kind: outcome. State: fixed.

**Found by** a reviewer of the earlier fixes.

**Showed.** The first coordinator was frozen with the `INSERT` in its socket. The client went on to the second, which said `TABLE_NOT_FOUND`. The table was
created, the first woke, and the rows were inserted.

**Cause.** A refusal settles only the requests that some coordinator has read. The clients took it for the statement's outcome.

**Fix.** After a submission has gone unanswered, or has been answered by a gateway, a refusal is given with the query's id and the warning that a write may yet take effect.

**Test.** `tests/faults/test_unsettled_writes.py::test_a_refusal_settles_no_write_that_a_frozen_coordinator_has_yet_to_read`
