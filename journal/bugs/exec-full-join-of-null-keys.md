# A `FULL JOIN` whose keys are mostly NULL runs out of memory
Kind: promise. State: open.

**Found by** an independent test of long runs and scarce resources.

**Showed.** Six million rows failed at 512 MiB. With unmatched keys in place of the NULLs they completed.

**Cause.** The NULLs share one bucket, which cannot be divided and goes to the merge join.

**Fix.** Not tried yet. Such rows could be passed on without being joined.

**Workaround.** Join the rows that have a key, and add the others by `UNION ALL`.

**Test.** `tests/known_issues/test_refused_queries.py::test_a_full_join_of_mostly_null_keys_spills`.
