# A burst of any size was accepted in the second after a fleet's first worker had come
Kind: promise. State: fixed.

**Found by** `tests/test_admission.py`, which failed now and then on the release build. An unoptimized one was too slow to begin its burst that early.

**Showed.** 248 of 248 queries were accepted, where a second later 219 were refused.

**Cause.** Admission refuses nothing while there is no worker, and it counted the workers only once a second.

**Fix.** Each arrival takes in the workers that have come since.

**Test.** `tests/test_admission.py::test_a_burst_of_sixty_times_the_longest_wait_is_refused_in_part`, and `the_first_worker_counts_before_the_next_sample` in `scheduler/owner/capacity.rs`
