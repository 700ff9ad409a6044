# A renamed model lost its hidden column at dbt's next build
Kind: hole. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** `*__dbt_*` was denied and `ssn` hidden in `people*`. After a rename to `staff` and a rebuild, `ssn` could be read. A rule that was mistyped for a moment was lost likewise.

**Cause.** Of the former names with the same rules on columns, only one was passed on, though another rule decided on it. Names without such a rule were dropped.

**Fix.** All former names are passed on, up to four that the very same rules fit, the oldest first.

**Test.** `tests/test_inherited_rules.py`
