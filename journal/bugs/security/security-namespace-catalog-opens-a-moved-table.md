# A closed table that was moved to a namespace was readable through a catalog of only that namespace
Kind: hole. State: fixed.

**Found by** an independent test of access rules.

**Showed.** `lake.pub.pay` was denied, and `pub.default.pay` gave its rows.

**Cause.** A move was recognized only if the former name and the one in use had the same catalog.

**Fix.** It is recognized in any catalog of the metastore that has both names. [Rules that name only catalogs](../security-unlisted-table-is-published-by-a-rename.md) still follow no table.

**Test.** `tests/test_moves_and_rules.py::test_a_table_stays_closed_in_a_namespace_that_is_a_catalog`
