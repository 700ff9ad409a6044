# After `CREATE OR REPLACE`, a new column was NULL in every file that was imported later
Kind: wrong. State: fixed.

**Found by** an independent stress test.

**Showed.** PyIceberg's `add_files` used the mapping of the old columns.

**Cause.** Only `ALTER` of a column kept the mapping up. `extra_properties` could also set any mapping.

**Fix.** Every change of a definition goes through one check ([journal](../../transitions.md)).

**Cost.** While a snapshot has an imported file, a replacement cannot give one of its columns an unrelated type.

**Test.** `tests/test_transitions.py::test_imports_before_and_after_a_replacement_keep_their_values`
