# A table that a `DROP` had hidden lost the files that it had imported
Kind: loss. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** The drop was denied and the table put back, without its files. A query that still read such a table failed.

**Cause.** Tables with private names were not asked.

**Fix.** They count as long as they can be read.

**Test.** `tests/test_shared_files.py::test_an_importer_keeps_its_files_while_a_drop_that_is_denied_hides_it`
