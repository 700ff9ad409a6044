# A rule does not reach another table of the same catalog server that has some of the same files
Kind: hole. State: open.

**Found by** a review of the documents.

**Showed.** An Iceberg table that has imported a file of a denied table shows its rows. So does a Hive table whose folder is within a denied one's.

**Cause.** A rule follows a table's UUID or its folder, and not each file.

**Fix.** Made for a table that is registered twice, by [bindings](../bindings-of-rules.md). For the rest, each file of each scan would have to be compared with the folders of all restricted tables,
and a large scan's files are known only on the workers.

**Workaround.** Give each such table its rule.

**Test.** `tests/known_issues/test_other_names.py::test_an_imported_file_stays_under_the_rule_for_its_table`
