# Under any restricting rule, an admin could not drop a table whose bucket was gone
Kind: hang. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** `DROP`, `RENAME` and `CREATE OR REPLACE` through REST got 503 for ever, or `PERMISSION_DENIED`.

**Cause.** To bind the table it was pinned, manifest list and all.

**Fix.** A binding is made from the metadata alone.

**Test.** `tests/test_races_and_rules.py::test_an_admin_drops_a_table_whose_bucket_is_gone_or_closed`
