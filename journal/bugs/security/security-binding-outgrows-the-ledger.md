# Under a rule on columns, a wide table that was rebuilt with new names could never be read or dropped again
Kind: hang. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** After one rebuild with 365 new names, or 15 with 30, every statement on the table got 503, an admin's too. With 3,000 columns a coordinator took over 1 GiB.

**Cause.** Each new column may be any that has gone, and got all of their names. So the [binding](../../bindings-of-rules.md) grew with the square of the columns, beyond what a value of etcd takes.

**Fix.** The names that have gone are gathered once. Of names that the rules treat alike, a column keeps 4 to 128 and a table 256 dropped columns. A large binding is compressed.
[A name that no rule mentions yet](security-thinned-name-is-forgotten.md) is kept in one list for the whole table.

**Test.** `tests/test_sound_rebuilds.py::test_a_pivot_table_outlives_its_rebuilds_and_its_hidden_column_stays_so`
