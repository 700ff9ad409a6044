# An expiry deleted the files of a live query whose snapshot had already left the table
Kind: promise. State: fixed.

**Found by** an independent test of writes and upkeep.

**Showed.** A query that one expiry had spared failed with `SNAPSHOT_GONE` after the next.

**Cause.** Only pinned snapshots among the expiry's own candidates were spared.

**Fix.** For every deleter, [the gate](../../deletion-gate.md) finds the lists of all pinned snapshots in the table's folder.

**Test.** `tests/test_shared_files.py::test_a_live_query_keeps_its_files_through_a_second_expiry_and_a_drop`
