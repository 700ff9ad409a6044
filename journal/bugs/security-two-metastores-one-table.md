# A rule on a server's table does not hold where a folder or another URL reaches its files
Kind: hole. State: open.

**Found by** an attacker.

**Showed.** A table that is denied in a REST catalog is read as a folder below `--tables`, if the rules allow that name. The same holds for Hive and Glue, and between
two servers, or two spellings of one server's address. It takes an operator who has set up both.

**Cause.** [Other names](security-second-names.md) are found by where a table lies, and no server can be asked which table lies somewhere.

**Fix.** Not made. Loading every denied table of every server for each query would make all queries wait for all catalogs, and an index of them would miss new tables. Until then, give such a table a
rule in each catalog.

**Test.** `tests/known_issues/test_security.py::test_a_folder_leads_round_no_rule_on_a_table_of_a_server`
