# A rule does not follow a file to a second table if it lies outside the restricted table's folder, or if a very large table has it without a sign
Kind: hole. State: open.

**Found by** the fix for [shared files](security/security-shared-files-in-one-server.md).

**Showed.** Two tables import one file from a third place. One of them is denied, and the other shows the file's rows.

**Cause.** A rule follows the files in its table's folder. It takes a writer who can read the files, and one of these:

- The file lies outside the restricted table's folder too: it was imported there, or that table has a `write.data.path`.
- The second table has over 100,000 files and no name mapping. `add_files` gives it one, so this takes a program that appends files through Iceberg's own API.
- The second table has over 1,000 partitions in a Hive metastore, and one of them lies in the restricted table's folder.

**Fix.** Not made, though it could be, at a cost to every query. No catalog can be asked which tables have a file. An engine would have to read the manifests or partitions of every restricted table, and all of the second table's, before a query
of one day's rows. Nor would that keep the rows from that writer, who could as well copy the file, which no rule follows.

**Workaround.** Give the second table its own rule.

**Test.** `tests/known_issues/test_other_names.py::test_a_file_that_two_tables_have_imported_stays_under_the_rule_for_either`
