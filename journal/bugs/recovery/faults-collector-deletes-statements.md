# The collector deleted a stranger's `statements/acme/20240131` from the store's bucket
Kind: loss. State: fixed.

**Found by** a reviewer of the earlier fixes.

**Showed.** Any object below `statements/` whose name was a number or `sql`, and which was an hour old, went at the first sweep. The pairing does not
look into that folder, so a bucket that had it already was accepted.

**Cause.** Any valid id passed for that of a held write.

**Fix.** Only the ids that Trino's protocol makes do: `trino_` and 24 hex digits.

**Test.** `tests/faults/test_mistakes.py::test_the_collector_deletes_only_what_has_a_name_of_its_own_making`
