# `SHOW TABLES` can list a table that the user may not read, if the rule denies it by a former name or in another catalog
Kind: promise. State: open.

**Found by** the fixer of [second names](security-second-names.md).

**Showed.** Its own name is listed, and reading it is refused. So for a table that was renamed, and for a server's table that is denied by a folder's name. No row or column shows.
`SHOW SCHEMAS` likewise lists a schema that is denied only in a second catalog of the same metastore.

**Cause.** A listing loads no table, and so knows neither its UUID nor where a server keeps it.

**Fix.** Made only for [links within a folder](security-listed-despite-a-link-within.md). For the rest, each listing would have to load every table that it names.

**Workaround.** Deny it by its own name too.

**Test.** `tests/known_issues/test_other_names.py::test_a_table_that_is_denied_by_its_former_name_is_not_listed`
