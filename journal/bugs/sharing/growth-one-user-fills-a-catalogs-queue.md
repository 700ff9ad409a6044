# One user's statements kept everybody else's waiting for a slow catalog or bucket
Kind: hang. State: fixed.

**Found by** reading the code, in search of the cause of [slow statements under a siege](../security-siege-slows-other-users.md).

**Showed.** In a test of the queue alone, a user's only call came after all the calls that another user had queued (L6).

**Cause.** Users take turns at the planning threads, but the calls that planning makes to a catalog or a bucket waited in the order of their arrival.

**Fix.** Users take turns there too. The window's queue holds one anonymous entry for each call, so it adapts its limit as before.
A call that several statements share keeps the turn of the user who began it.

**Test.** `crates/tables/src/throttle.rs::accepted_work_passes_new_work_and_a_caller_that_leaves_frees_its_place`.
