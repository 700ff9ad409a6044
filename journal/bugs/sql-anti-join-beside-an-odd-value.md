# `t ANTI JOIN u` is still Trino's inner join if Trino would reject the statement only for a value
Kind: wrong. State: open.

**Found by** the fixer of [its sibling](sql-anti-join-beside-an-extension.md).

**Showed.** Beside `TIMESTAMP '2024-01-01T00:00'`, the word is an alias. So it is beside one of Trino's limits, or an extension that nothing marks. `LEFT ANTI JOIN`, or an alias before the word, always gives the join.

**Cause.** Which reading holds depends on whether Trino takes the statement, and only syntax, names, types and functions are asked that.

**Fix.** To try: parse literals strictly too while the alias is tried.

**Test.** `tests/known_issues/test_sql.py::test_anti_is_the_join_beside_a_value_that_trino_rejects`
