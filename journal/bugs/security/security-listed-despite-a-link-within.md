# `SHOW TABLES` listed a folder that is denied by a link within it
Kind: promise. State: fixed.

**Found by** the fixer of [second names](security-second-names.md).

**Showed.** Its name was listed, and reading it was refused.

**Cause.** A listing did not walk its tables.

**Fix.** It does, where a rule could take something from the user.

**Cost.** Such a listing reads every folder below `--tables` on a disk.

**Test.** `tests/test_second_names.py::test_a_table_that_is_denied_by_a_link_within_it_is_not_listed`
