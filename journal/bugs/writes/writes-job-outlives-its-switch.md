# A job's compaction committed after `auto_upkeep` had been turned off
Kind: promise. State: fixed.

**Found by** turning the switch off while a job was committing, as one would before another engine's long `MERGE`.

**Showed.** The `ALTER TABLE` completed, and the compaction replaced the table's files afterwards.

**Cause.** Only an expiry read the switch again at its commit.

**Fix.** Each round of a compaction's commit reads it too.

**Test.** `tests/test_auto_upkeep.py::test_a_compaction_heeds_a_switch_that_is_turned_off_while_it_commits`
