# Trino 476's `expire_snapshots` can delete live files once a tag is dropped, whether Holdfast or Trino ran the expiry before it
Kind: loss. State: open.

**Found by** a review of expiry, and reproduced through REST.

**Showed.** A snapshot was tagged, its manifests were merged, and its successors were expired. The tag was dropped, and a second expiry ran.

| first expiry | second expiry | the table |
|---|---|---|
| Holdfast | Trino 476 | Has lost a live file |
| Trino 476 | Trino 476 | Has lost a live file |
| Either | Holdfast | Is whole |

**Cause.** The defect is in Iceberg's Java library as Trino 476 has it, and needs no statement of Holdfast's. It takes a snapshot that is no ancestor of the current one for rolled back, and deletes the files that this added.

**Fix.** None here is safe. Keeping all of a tag's descendants would let one old tag stop all expiry, and with it the erasure of deleted rows. Moving the tag to an empty copy of its snapshot would change the id that it names.

**Workaround.** After you drop a tag, let Holdfast expire its snapshot.

**Test.** `tests/known_issues/test_writes.py::test_trinos_expiry_of_a_snapshot_that_had_a_tag_keeps_the_live_files`
