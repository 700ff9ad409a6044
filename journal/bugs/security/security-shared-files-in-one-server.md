# A rule does not reach another table of the same catalog server that has some of the same files
Kind: hole. State: fixed.

**Found by** a review of the documents.

**Showed.** An Iceberg table that has imported a file of a denied table shows its rows. So does a Hive table whose folder is within a denied one's.

**Cause.** A rule follows a table's UUID or its folder, and not each file.

**Fix.** A table that is registered twice is found by [bindings](../../bindings-of-rules.md). Any other is now searched for [files outside its own folder](../../rules-that-follow-files.md#imports), and is under
the limits on reading of the tables in whose folders those lie. [Some shared files are not found so](../security-files-shared-outside-a-folder.md).

**Test.** `tests/test_files_and_rules.py::test_an_imported_file_stays_under_the_rule_for_its_table`; `tests/test_files_and_rules.py::test_a_hive_table_with_a_part_of_a_denied_one_is_denied`
