# On Google Cloud Storage each commit waited 3 s, and then went ahead without its sequence number
Kind: outcome. State: fixed.

**Found by** comparing the engine's requests with the limits that the services document.

**Showed.** On a mock bucket that takes one write a second to a name, an `INSERT` took 2 to 3 s in place of 0.05 s. A ledger that was restored to
just before such a commit would not have been refused.

**Cause.** Every commit rewrote `cluster/sequence`, and ignored a failure to.

**Fix.** [The number is in the name of a new object](../../adopt.md), and a try at a commit fails unless the store has taken it.

**Cost.** Writes wait while the store takes no objects.

**Test.** `tests/faults/test_adopt.py::test_no_sequence_number_is_written_twice_and_no_commit_goes_ahead_without_its_own`
