# A warehouse's purge took `gc.enabled` from another catalog's version of the table
Kind: loss. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** A table with `gc.enabled = false` was registered elsewhere and dropped. Its new owner turned the property on, and the purge deleted the table.

**Cause.** The dropped table's metadata was taken to be the highest version in its folder.

**Fix.** It is the file that the warehouse's log pointed to at the drop.

**Test.** `tests/test_shared_files.py::test_a_drop_goes_by_the_dropped_tables_own_properties`
