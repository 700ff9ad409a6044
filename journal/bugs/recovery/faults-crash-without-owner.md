# A crash was not counted if its query had no owner at that moment
Kind: promise. State: fixed.

**Showed.** In the simulator, a task whose owner vanished a second before its first crash took four workers, not three.

**Found by** the scheduler's fixer, with the simulator.

**Cause.** A worker told only the query's owner, and then it was gone.

**Fix.** It also puts an empty object, `outputs/QUERY/ATTEMPT.crashed`, in the store. A new owner lists that folder anyway, and
counts each attempt once. A crash is [still missed](../faults-crash-that-nobody-hears-of.md) if neither an owner nor the store hears of it within a second. [Plain panics](faults-panics-are-counted-by-each-owner.md) are counted in another way.

**Cost.** A new kind of object, which goes with the query's outputs. A crashing worker ends up to a second later.

**Test.** `tests/faults/test_sick_workers.py::test_a_worker_records_a_crash_in_the_store`,
`tests/faults/test_sick_workers.py::test_crashes_that_no_owner_has_heard_of_count_too`,
`crates/simulator/scenarios/crash-without-owner.txt`, `crates/simulator/scenarios/crash-without-any-coordinator.txt`
