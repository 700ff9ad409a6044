# Reclaims made a broadcast join pass its limit on CPU time
Kind: promise. State: fixed.

**Found by** an independent test of the core under faults.

**Showed.** Three reclaims took `cpu_ms` from 406 to 1,063, though no task ran twice.

**Cause.** Each new worker builds the broadcast's hash table again, within a task's first attempt.

**Fix.** Attempts report the CPU time of such builds apart, and a stage counts only the most that one attempt has spent so.

**Cost.** One more figure in a task's metrics. `cpu_ms` of a broadcast join is also lower on a calm fleet. The bill still has every build.

**Test.** `tests/test_limits.py::test_a_broadcast_counts_once_however_many_workers_build_its_table`
