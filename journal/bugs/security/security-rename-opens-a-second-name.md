# Renaming a server's restricted table opens a folder of another catalog that has its files
Kind: hole. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** A folder of Parquet files links to the data of a denied table, and is denied. After that table was renamed, the folder could be read.

**Cause.** [Second names](security-second-names.md) were judged by their present names alone.

**Fix.** For warehouses and folders, each second name brings its own former names. A server is asked only for the tables whose present names a rule restricts, so it never names the renamed one.
So the ledger now [keeps the folder](../../rules-that-follow-files.md#folders) in which each restricted table of a server was last seen.

**Test.** `tests/test_races_and_rules.py::test_a_second_name_stays_under_the_rule_when_the_first_changes`; `tests/test_files_and_rules.py::test_a_folder_stays_under_the_rule_for_a_servers_table_that_was_renamed`
