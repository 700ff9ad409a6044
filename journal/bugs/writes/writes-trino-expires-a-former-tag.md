# Trino 476's `expire_snapshots` can delete live files once a tag is dropped, whether Holdfast or Trino ran the expiry before it
Kind: loss. State: fixed.

**Found by** a review of expiry, and reproduced through REST.

**Showed.** A snapshot was tagged, its manifests were merged, and its successors were expired. The tag was dropped, and a second expiry ran.

| first expiry | second expiry | the table |
|---|---|---|
| Holdfast | Trino 476 | Has lost a live file |
| Trino 476 | Trino 476 | Has lost a live file |
| Either | Holdfast | Is whole |

**Cause.** The defect is in Iceberg's Java library as Trino 476 has it, and needs no statement of Holdfast's. It takes a snapshot that is no ancestor of the current one for rolled back, and deletes the files that this added.

**Fix.** That library reasons so only if `main` is the table's one reference, and otherwise goes by what is reachable. So an expiry through REST that leaves a gap in the history, for any reason, puts the tag `holdfast_history_gap` on the oldest snapshot. A later one moves or removes it. Other engines then keep that one snapshot until Holdfast expires it. The second row of the table is Trino's alone, and remains.

Not chosen: keeping all of a tag's descendants would let one old tag stop all erasure. A `source-snapshot-id` in an ancestor's summary also protects a snapshot, but only one, and only until that ancestor expires.

**Test.** `tests/test_expiry_and_tags.py::test_trinos_expiry_after_a_tag_was_dropped_keeps_the_live_files`, and the next there
