# Renaming a server's restricted table opens a folder of another catalog that has its files
Kind: hole. State: open.

**Found by** an independent test of the access rules.

**Showed.** A folder of Parquet files links to the data of a denied table, and is denied. After that table was renamed, the folder could be read.

**Cause.** [Second names](security-second-names.md) were judged by their present names alone.

**Fix.** Made for warehouses and folders: each second name brings its own former names. A server is asked only for the tables whose present names a rule restricts, so it never names the renamed one.
The bindings would have to keep each table's folder. That would go on closing a folder long after another engine has dropped its table and given the folder to another.

**Workaround.** Give the table's new name its rule too.

**Test.** `tests/test_races_and_rules.py::test_a_second_name_stays_under_the_rule_when_the_first_changes`; `tests/known_issues/test_other_names.py::test_a_folder_stays_under_the_rule_for_a_servers_table_that_was_renamed`
