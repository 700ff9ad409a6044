# On SeaweedFS a dropped column's values came back in a new column, and a renamed one was NULL
Kind: wrong. State: fixed.

**Found by** an independent test against Iceberg's specification.

**Showed.** Both in imported files. Time travel also lost the dropped column's values.

**Cause.** At a change of columns that server replaces the name mapping by one of the present names, whatever mapping the commit has.

**Fix.** A name's earlier owners are looked for in the table's schemas too. The property `holdfast.name-mapping` keeps a copy of the mapping, from which lost names are read. Other engines do not know that copy.

**Test.** `tests/test_transitions.py::test_imported_files_keep_their_meaning_where_the_server_forgets_earlier_names`
