# A `RENAME` that was made said `TABLE_NOT_FOUND`, and moved the next table of its new name
Kind: outcome. State: fixed.

**Showed.** Its answer was slow. Meanwhile its table was dropped or renamed again, and another was given the new name.

**Cause.** Any other table at the destination was taken for one that the request had moved by mistake, and was "put back".

**Fix.** That table's last signature, or else the name of its folder, tells which of the two names it was given, and a later signature on the
statement's own table shows that it got there. Where other engines' renames leave neither, the table is moved back and the statement ends with
`COMMIT_UNKNOWN`: [the protocol has nothing to tell by](../writes-07-late-rename.md).

**Cost.** In that race, a search of the catalog.

**Test.** `tests/faults/test_rest_commits.py::test_a_rename_leaves_the_next_table_of_its_new_name_alone`
