# In a Hive Metastore or Glue, a `DROP` hits a table that takes the name while its request is on its way
Kind: outcome. State: open.

**Found by** replacing the table at each step of the commit.

**Showed.** Another engine dropped the table and created one of the same name. Holdfast's `DROP` then removed that one from the metastore. Its files stayed.

**Cause.** Neither service can drop on a condition. Glue's `DeleteTable` takes no version and returns nothing, and Glue cannot rename a table out of the way.

**Fix.** In part. The table was looked at before the commit's note was written to the ledger, which can take many seconds. It is now looked at again just before the request, and once more if that look was slow.

**What is left** takes another engine that drops the table and creates one of its name within one request's time. In Glue no engine can do better: the request for the old table and one for the new are the same bytes,
and the answer is the same too. A Hive Metastore that has conditions on `alter_table` could be asked to rename the table to a private name first, so there it could be mended. That is not built, and was not tried.

**Precaution.** Let only one engine at a time rename, drop, tag or expire a given table.

**Workaround.** Declare the table again. Its files are still there.

**Test.** `tests/known_issues/test_lake.py::test_a_drop_spares_a_table_that_takes_the_name_while_its_request_is_on_its_way`. For what is fixed:
`tests/catalogs/test_external_tables.py::test_a_drop_spares_a_table_that_takes_the_name_while_its_commit_is_noted`
