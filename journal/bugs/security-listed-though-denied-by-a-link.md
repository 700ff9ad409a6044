# `SHOW TABLES` can list a server's table that the user may not read, if the rule denies its files in another catalog
Kind: promise. State: open.

**Found by** the fixer of [second names](security/security-second-names.md).

**Showed.** Its own name is listed, and reading it is refused. No row or column shows. So it was for a table that was renamed, and for a schema that is denied in a second catalog of the same metastore.

**Cause.** A listing loads no table, and so knows neither its UUID nor where a server keeps it.

**Fix.** Made for [links within a folder](security/security-listed-despite-a-link-within.md), for schemas, and for former names: a listing asks the ledger which table last had each name, and loads only those that seem closed.
The ledger does not know where a table's files are. For the rest, each listing would have to load every table that it names, and would fail while any of them does.

**Workaround.** Deny it by its own name too.

**Test.** `tests/test_moves_and_rules.py`; `tests/known_issues/test_other_names.py::test_a_table_that_is_denied_in_a_folder_is_not_listed_by_its_server`
