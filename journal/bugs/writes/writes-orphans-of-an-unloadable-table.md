# `remove_orphan_files` deleted the files of a table that its catalog denied or failed to load
Kind: loss. State: fixed.

**Found by** an independent test of writes and upkeep.

**Showed.** A table whose `write.data.path` lay in the swept folder lost its files after a 403, a 429 or a 503.

**Cause.** A table that was denied, or failed twice, counted as absent.

**Fix.** In [the gate](../../deletion-gate.md), a lookup that fails is an error that names the table.

**Test.** `tests/test_shared_files.py::test_a_table_that_cannot_be_checked_stops_deletion_until_it_can`
