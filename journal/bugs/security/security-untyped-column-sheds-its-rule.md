# A hidden column showed under a new name if its first file had only nulls in it
Kind: hole. State: fixed.

**Found by** an independent test of access rules.

**Showed.** A folder was rewritten with `ssn` as `tax_id`, and read while its one file gave that column no type.

**Cause.** A column descends only from one of its kind of type, and the lack of a type counted as a kind of its own.

**Fix.** A column without a type may be any that has gone in the same change. To let it be one that it only pushes from its place was tried, and locked readers out for any new column that began empty.

**Test.** `tests/test_reach_of_rules.py::test_a_renamed_hidden_column_stays_hidden_though_it_began_without_a_type`
