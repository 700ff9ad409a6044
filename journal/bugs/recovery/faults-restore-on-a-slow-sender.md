# A query could hang when a saved output was restored on a worker that sends slowly
Kind: hang. State: fixed.

**Found by** the simulator's check of starvation, with `--merging --strained --uneven`.

**Showed.** Three queries waited on a sound fleet until the run ended. It took a slow sender that the fleet could not spare. In the test's story, a query of 17 s waited an hour, until the links were well again.

**Cause.** A saved output on a slow sender counted as having no holder, so its readers were told to wait for a restore. The restore went to the worker that held least, which could be a slow sender too, or the
same one. It succeeded, and the output still had no holder.

**Fix.** Readers that may not go to the store are given the slow holder meanwhile. A restore goes to a slow sender only if there is no other worker, and the output has no holder that stays.

**Test.** `crates/simulator/scenarios/restore-beside-slow-senders.txt`
