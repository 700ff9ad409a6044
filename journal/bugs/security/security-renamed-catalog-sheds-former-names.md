# A renamed table leaves the rule for its former name when its catalog is renamed
Kind: hole. State: fixed.

**Found by** an independent test of [the bindings of rules](../../bindings-of-rules.md).

**Showed.** The catalog got a new name in `--catalog` and in the rules. A denied table that had been renamed before was then readable.

**Cause.** Its former name still had the old catalog, which no rule fitted.

**Fix.** A former name whose catalog has gone counts in the table's present catalog.

**Test.** `tests/test_renames_and_rules.py::test_a_rule_follows_its_table_after_the_catalog_is_renamed`
