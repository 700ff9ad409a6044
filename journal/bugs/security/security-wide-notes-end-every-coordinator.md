# The notes of 28 wide tables ended every coordinator at its first sweep
Kind: crash. State: fixed.

**Found by** an attacker.

**Showed.** Each table had a row of 60,000 fields. Three coordinators in turn were killed for memory 20 s after their start, with no client.

**Cause.** The collector decoded the schemas of 32 writes at once, in no budget.

**Fix.** It takes room for each by the note's size, as a commit does (`schema_room.rs`).

**Cost.** The leftovers of very wide tables are collected two at a time.

**Test.** `tests/test_coordinator_memory.py::test_the_notes_of_many_wide_tables_are_swept_a_few_at_a_time`
