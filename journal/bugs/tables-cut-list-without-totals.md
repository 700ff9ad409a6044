# A manifest list that is cut between two blocks loses rows in silence if its snapshot has no totals, and its parent does not tell
Kind: loss. State: open.

**Found by** a review of the fixed entries.

**Showed.** The table is read without the manifests that were cut off. An `INSERT` reads the list in the same way, and so carries the loss on.

**Cause.** Avro has no mark at its end, Iceberg records no length or checksum of a list, and [the totals](writes-21-insert-buries-a-damaged-list.md) are optional.

**Fix.** Tried: [an append is held against its parent](tables-cut-list-of-an-append.md), which finds the cut while that is there. No more is possible where the parent's list has expired or cannot be read, where there was none, where the
snapshot may have removed files, or where it does not say how many it added and no more than those are cut off. The table is then, byte for byte, a valid smaller one: in the test, one
with an empty append, as `CREATE TABLE` makes. To refuse all snapshots without totals would refuse valid tables.

**Test.** `tests/known_issues/test_tables.py::test_a_manifest_list_that_was_cut_short_is_refused_though_its_snapshot_has_no_totals`
