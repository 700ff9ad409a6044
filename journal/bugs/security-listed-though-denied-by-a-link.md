# `SHOW TABLES` can list a table that the user may not read, if the rule denies it by another name or through a symbolic link
Kind: promise. State: open.

**Found by** the fixer of [second names](security-second-names.md).

**Showed.** Its own name is listed, and reading it is refused. So for a server's table that is denied by a folder's name. No row or column shows.
`SHOW SCHEMAS` likewise lists a schema that is denied only in a second catalog of the same metastore.

**Cause.** A listing goes by where each table lies, and does not walk them.

**Fix.** Not made. Each listing would have to walk every folder, and load every table of a server, that it names. One denied table of 50,000 files already costs 0.2 s.

**Workaround.** Deny it by its own name too.

**Test.** `tests/known_issues/test_security.py::test_a_table_that_is_denied_by_a_link_within_it_is_not_listed`
