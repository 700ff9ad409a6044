# A manifest list that is cut between two blocks loses rows in silence if its snapshot has no totals
Kind: loss. State: open.

**Found by** a review of the fixed entries.

**Showed.** The table is read without the manifests that were cut off. An `INSERT` reads the list in the same way, and so carries the loss on.

**Cause.** Avro has no mark at its end, Iceberg records no length or checksum of a list, and [the totals](writes-21-insert-buries-a-damaged-list.md) are optional.

**Fix.** None in general: the file is, byte for byte, the valid list of a smaller snapshot. To refuse all snapshots without totals would refuse valid tables. Not tried: the list of an
`append` could be held against its parent's, at one more read, until that expires.

**Test.** `tests/known_issues/test_tables.py::test_a_manifest_list_that_was_cut_short_is_refused_though_its_snapshot_has_no_totals`
