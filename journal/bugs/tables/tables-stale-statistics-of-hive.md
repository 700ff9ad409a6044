# `SHOW STATS` of a partitioned Hive table was up to five minutes old
Kind: promise. State: fixed.

**Found by** an independent test of caches.

**Showed.** It kept the count and the bounds of files that had been replaced.

**Cause.** It showed the estimates that are cached for planning.

**Fix.** It samples the files anew, and fails if it cannot.

**Test.** `tests/catalogs/test_false_answers.py::test_the_statistics_of_a_hive_table_are_of_its_present_files`
