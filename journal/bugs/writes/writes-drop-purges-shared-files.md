# `DROP TABLE` destroyed another table that shared its files, even with `gc.enabled = false`
Kind: loss. State: fixed.

**Found by** two independent tests, of writes and of the connectors.

**Showed.** After the drop of one of two registrations, no engine could load the other. A warehouse's drop deleted files that another table had imported, and a REST server's purge deleted imported files outside the table.

**Cause.** A drop always asked for a purge, or emptied the table's folder. It looked at neither the property, nor other tables, nor live queries.

**Fix.** Both go through [the gate](../../deletion-gate.md). A server is asked to purge only if every file that it would delete is garbage. Otherwise it only forgets the table, and Holdfast deletes the rest.

**Test.** `tests/test_shared_files.py::test_only_the_files_that_no_other_table_has_are_deleted`, `tests/test_shared_files.py::test_a_drop_deletes_nothing_of_a_table_without_gc`, `tests/test_shared_files.py::test_a_drop_spares_what_a_table_of_another_catalog_has`
