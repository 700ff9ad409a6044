# A link that was made in a declared table's folder led to any file on the disk
Kind: hole. State: fixed.

**Found by** the author of external tables, and tried with links to the access file and to a folder outside.

**Showed.** Whoever could write to the folder, as a partner who drops files there can, read any file that the workers could.

**Cause.** Links were followed for the check only when the table was declared.

**Fix.** Each query checks where the files that it has listed really are, if SQL has declared their table. A worker reads a file only if it is still the one that was listed.

**Test.** `tests/catalogs/test_external_tables.py::test_a_link_that_is_made_after_the_declaration_leads_to_nothing_private`
