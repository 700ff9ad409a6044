# An Iceberg table in a folder of tables lost the files that it had imported
Kind: loss. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** A `DROP` or an expiry of their first table deleted them.

**Cause.** The gate left such catalogs out, as if their tables named no files.

**Fix.** It follows their Iceberg tables too. It passes over the deleter's own folder, a copy of a table, and one that is damaged or denied, since no statement could drop that.

**Test.** `tests/test_shared_files.py::test_a_table_in_a_folder_of_tables_keeps_what_it_has_imported_and_no_more`
