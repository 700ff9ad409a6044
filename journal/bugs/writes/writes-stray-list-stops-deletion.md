# An unfinished manifest list in a damaged table stopped the upkeep of every other table
Kind: promise. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** A table lacked an old list, or had two metadata files of one number, and a crashed writer had left an empty `snap-*.avro` there. Each `expire_snapshots` in any catalog then failed with `CORRUPT_FILE`.

**Cause.** For such a table the gate [follows every list in its folder](writes-unreadable-importer-in-a-folder.md), and took one that no snapshot has for damage to the table.

**Fix.** A damaged list that only the folder's listing leads to is passed over. One that a snapshot has still stops deletion, and so does a manifest that is cut short, since a lost list may have named it.

**Test.** `tests/test_unreadable_tables.py::test_an_unfinished_list_that_no_snapshot_has_stops_nothing`
