# A window that has spilled runs out of memory for the pages that it reads back
Kind: promise. State: fixed.

**Found by** `tests/test_memory.py::test_what_does_not_fit_is_spilled`, once. It did not recur in 15 runs.

**Showed.** An attempt failed with "a window's pages needs at least 5.9 MB" while the worker's tasks held 86.2 of 86.4 MB, and was run again.

**Cause.** Each call over a spilled partition caches six pages and their segment trees, and reserved that as memory which cannot be spilled.
A pool grants such memory up to an eighth of a share (5.4 MB there), within the task's share, or from what other tasks leave. But a sort or
another window of the same task may rightly hold nearly all of the share. So the attempt failed whenever the other task was also full at that moment.

**Fix.** A call that is refused evicts its cache and goes on. Only what cannot be read back can still fail it: one key and one state for each page,
and the values of a `DISTINCT` frame. A larger floor would only have moved the limit, since a page's size depends on its values.

**Cost.** While memory is refused, each batch reads the pages at its frames' ends again, and builds their trees again.

**Measured.** That test's query with `l_orderkey < 1600000` and `PARTITION BY l_partkey % 16`, on one worker of 4 cores and 256 MiB, lost an attempt in 9 of 12 runs
before the fix and in none of 12 after it. Both dev builds took 13 to 16 s of CPU. With one or two cores, no size that was tried showed it.

**Test.** `a_window_goes_on_without_the_pages_that_it_has_no_memory_to_cache` in `crates/local/tests/distributed/spilling.rs`
