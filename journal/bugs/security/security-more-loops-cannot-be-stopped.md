# JSON paths, a cast from JSON, and the planning of 36,000 `OR`s could not be stopped
Kind: hang. State: fixed.

**Found by** an attacker.

**Showed.** A minute after their refusal or cancel, they still kept a planning thread, or a worker's memory.

**Cause.** Three loops of ours neither allocated nor checked for a cancel. The limit on chains counted each pair of brackets alone.

**Fix.** The loops check. A condition has at most 8,192 terms, beneath `NOT` too. An `OR`'s equalities of one column do not count: a tester showed that 10,000 take 0.2 s. [Loops of libraries](security-loops-of-libraries.md) are left.

**Cost.** Larger conditions are refused.

**Test.** `tests/test_runaways.py::test_a_cancel_frees_the_cores`, `tests/test_coordinator_memory.py::test_chains_of_conditions_in_brackets_add_up`
