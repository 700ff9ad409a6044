# Workers whose endpoint has other versions of a table's files fail a query with `SNAPSHOT_GONE` while the sound worker is away
Kind: promise. State: fixed.

**Found by** an independent test of overwritten files.

**Showed.** Two workers have an endpoint with the same keys and other contents. The only sound worker is frozen or being replaced. The query fails, where it should wait (F7).

**Cause.** Two workers that find another version count as proof of an overwrite, and no replacement is waited for. That was the price of [failing such queries soon](faults-overwritten-object-fails-late.md).

**Fix.** Before it fails the query, the owner reads a byte of each of the task's files, on the condition of the version that it pinned (`scheduler/owner/attribution/mod.rs`).
If they are all there, the query waits for a sound worker, for up to `--stall-seconds`.

**Cost.** A query on an object that really was overwritten fails one round of requests later. If it is the coordinator's endpoint that is stale, it fails only after that wait.

**Test.** `tests/test_snapshots.py::test_workers_whose_endpoint_has_other_versions_wait_for_a_sound_one`
