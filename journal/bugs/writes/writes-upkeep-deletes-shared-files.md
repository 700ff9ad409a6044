# Expiry and the removal of orphans deleted files that another table had
Kind: loss. State: fixed.

**Found by** a review of the manual, and an independent stress test.

**Showed.** A table lost its files if it was registered from the expired table, had imported from it, or lay within it and had been imported from.

**Cause.** Expiry asked no other table, and the removal of orphans asked only for their folders.

**Fix.** Both go through [the gate](../../deletion-gate.md), which follows every table's manifests.

**Test.** `tests/test_shared_files.py::test_a_file_that_only_an_importer_has_is_no_orphan`, `tests/test_shared_files.py::test_an_expiry_spares_a_table_that_lies_within_its_own`, `tests/test_shared_files.py::test_random_deleters_over_tables_that_share_files_while_lookups_fail`
