# `SHOW TABLES` lists a table that is denied only by a link within it
Kind: promise. State: open.

**Found by** the fixer of [second names](security-second-names.md).

**Showed.** Its own name is listed, and reading it is refused. So for a server's table that is denied by a folder's name. No row, column or denied name shows.

**Cause.** A listing goes by where each table lies, and does not walk them.

**Fix.** To try: walk the tables that are listed, for a user from whom some rule takes anything.

**Test.** `tests/known_issues/test_security.py::test_a_table_that_is_denied_by_a_link_within_it_is_not_listed`
