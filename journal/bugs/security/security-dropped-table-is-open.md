# A denied table could be read by its folder once it was dropped
Kind: hole. State: fixed.

**Showed.** With a folder of tables over a warehouse's schema, anybody read a denied table for the hour that its files outlast `DROP TABLE`.

**Found by** an attacker with the source.

**Cause.** The folder belonged to no table, and so had no other name and no rule.

**Fix.** Such a folder may be that of any table of the warehouse, and is under the rules for all of them.

**Test.** `tests/test_second_names.py::test_the_files_of_a_dropped_table_stay_denied`
