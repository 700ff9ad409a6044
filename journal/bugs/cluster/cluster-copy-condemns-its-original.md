# A copy that was given its original's store condemned the original
Kind: crash. State: fixed.

**Found by** an independent test of restores.

**Showed.** The copy had a secret of its own, so it could not ask the original to raise its sequence number. The original's coordinators exited, and a restart and `holdfast adopt` were refused.

**Cause.** A higher number in the store counted as proof of a rewind, whichever cluster's id it bore.

**Fix.** Only a number under the cluster's own id is proof. A copy knows the ids of its originals, and gives way to them.

**Test.** `tests/faults/test_condemnation.py::test_a_copy_that_cannot_reach_its_original_gives_way_on_the_originals_store`
