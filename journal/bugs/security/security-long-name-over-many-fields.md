# `CREATE TABLE`s of 45 KB ended their owner and each successor
Kind: crash. State: fixed.

**Found by** an attacker.

**Showed.** A column with a name of 30,000 bytes and 1,500 fields took 200 MB whenever its schema was decoded: for a commit, for a sweep, and in the cache of snapshots.

**Cause.** Iceberg's library keeps several copies of each field's full name, while the budgets went by the size of the text.

**Fix.** A schema is neither made nor read if its full names are over 32 times as long as its text, or take over 1 MiB and 512 bytes for each field: a comment got round the first
alone. The cache weighs them, and commits to wide tables take turns.

**Test.** `tests/test_planning_limits.py::test_nothing_is_made_with_a_long_name_over_very_many_fields`, and the next there;
`crates/iceberg/src/parse.rs::a_long_name_over_very_many_fields_is_refused`
