# The status of a write that ended before it was planned said `writes: false`
Kind: promise. State: fixed.

**Found by** an independent check of clients' records, by reading.

**Showed.** An `INSERT` was cancelled while it waited for its catalog, and its status was that of a read.

**Cause.** The field went by the planned change, which such a write lacks.

**Fix.** Without a plan it goes by the SQL.

**Test.** `tests/faults/test_vetoes.py::test_a_write_that_is_cancelled_before_its_acceptance_is_shown_as_a_write`
