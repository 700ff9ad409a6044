# Ten minutes of a busy cluster's audit log took up to 25 s to read
Kind: hang. State: fixed.

**Found by** the harsh check.

**Showed.** In each of three runs with seed 47002, one read of the log failed, and we [blamed the attacker](../security-siege-slows-other-users.md) in whose siege it began. But the record of the third shows that all seven others took 13 to 25 s, with no attacker.
That one was still under way when the next siege stalled its coordinator's store.

**Cause.** A final refusal is written at once, so a day has thousands of tiny objects. They were read eight at a time, from a store that answers in 5 to 40 ms.

**Fix.** Small neighbours are read together, up to 64 at a time. Large objects are still read eight at a time, which bounds the memory.

**Test.** `tests/test_audit.py::test_a_day_of_many_small_objects_is_read_many_at_a_time_and_in_order`
