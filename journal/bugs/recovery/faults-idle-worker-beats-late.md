# An idle worker's heartbeat could come so late that it counted as a laggard
Kind: promise. State: fixed.

**Found by** a search for races in the tests.

**Showed.** It was then dealt nothing to read ahead, so 2 of 120 runs of `test_read_ahead.py` failed on a busy machine.

**Cause.** It woke every 300 ms, and sent a heartbeat only if 300 ms had passed. So a gap could reach 600 ms, and 500 ms make a laggard.

**Fix.** It wakes when the next heartbeat is due.

**Cost.** An idle worker wakes up to once for each coordinator in that time.

**Test.** `crates/scheduler/tests/heartbeats.rs::an_idle_worker_wakes_when_a_heartbeat_is_due`
