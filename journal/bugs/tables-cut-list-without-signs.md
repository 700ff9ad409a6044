# An Iceberg manifest list that is cut exactly between two blocks can lose rows without an error, if its snapshot lacks right totals
Kind: wrong. State: open.

**Found by** a review of the documents.

**Showed.** A snapshot has no totals, as after any write by DuckDB 1.4, and its parent's list is gone. Its own list loses its last manifest, and a sum is 6 in place of 7 (B4, S7).

**Cause.** Avro has no mark at its end, and Iceberg records no length or checksum of a list. What is left is a valid list.

**Fix.** In part: [a cut that leaves signs is refused](tables/tables-cut-list-of-an-overwrite.md). To refuse every list that nothing verifies would refuse [DuckDB's sound tables](../truncated-manifest-lists.md).

**What is left** takes a writer that records no totals, such as DuckDB 1.4, a parent that has expired, and a store that cuts the list exactly at the end of an Avro block.
No reader can mend that, and Iceberg's Java library reads such a list too. Take a sound table that never had the lost manifest, with the same ids and times. Its list has the very bytes of the cut one. Its metadata file is the same too, as that has no totals
and names no manifest. Only the lost manifest's file is left over, and a failed commit or an unfinished expiry leaves such files in sound tables.

**Precaution.** Write files that can be checked: Parquet with page checksums and right statistics, Iceberg snapshots with totals, and CSV with a header and no notes.

**Workaround.** An `INSERT` by Holdfast into the sound table restores its totals.

**Test.** `tests/known_issues/test_misleading_files.py::test_a_cut_manifest_list_without_totals_or_a_parent_loses_no_row`
