# A `FULL JOIN` whose keys are mostly NULL runs out of memory
Kind: promise. State: fixed.

**Found by** an independent test of long runs and scarce resources.

**Showed.** Six million rows failed at 512 MiB. With unmatched keys in place of the NULLs they completed.

**Cause.** The NULLs share one bucket, which cannot be divided and goes to the merge join.

**Fix.** Rows whose key matches nothing are dealt to all buckets in turn.

**Test.** `tests/test_memory.py::test_a_full_join_of_mostly_null_keys_spills`
