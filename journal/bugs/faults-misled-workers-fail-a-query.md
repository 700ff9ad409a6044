# Workers whose endpoint has other versions of a table's files fail a query with `SNAPSHOT_GONE` while the sound worker is away
Kind: promise. State: open.

**Found by** an independent test of overwritten files.

**Showed.** Two workers have an endpoint with the same keys and other contents. The only sound worker is frozen or being replaced. The query fails, where it should wait (F7).

**Cause.** Two workers that find another version count as proof of an overwrite, and no replacement is waited for. That was the price of [failing such queries soon](faults-overwritten-object-fails-late.md).

**Fix.** Not tried. The owner could look at the object itself, and wait if it still has the version that was pinned.

**Workaround.** Give every node the same endpoint, and send the query again.

**Test.** `tests/known_issues/test_lost_nodes.py::test_workers_whose_endpoint_has_other_versions_wait_for_the_sound_one`
