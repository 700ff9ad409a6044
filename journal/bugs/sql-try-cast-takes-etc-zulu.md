# `TRY_CAST` of a time in the zone `Etc/Zulu` gives that time, where Trino gives NULL
Kind: wrong. State: open.

**Found by** the fixer of [its siblings](sql-try-cast-of-odd-text.md).

**Showed.** As the title says.

**Cause.** The name is in the zone database, but Trino's parser of timestamps does not take it.

**Fix.** To try: refuse that spelling beneath `try`, as the others are.

**Test.** `tests/known_issues/test_sql.py::test_try_cast_takes_no_spelling_of_utc_that_trino_does_not`
