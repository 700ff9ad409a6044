# After a takeover, a query's `tasks_finished` stood still while tasks were finishing
Kind: promise. State: fixed.

**Found by** [the largest query](../../largest-query.md), on 16 real workers.

**Cause.** A successor never sees the tasks of a released stage, nor those that are published. It showed the larger of its own count and its predecessor's, so nothing moved until it had made up for them.

**Fix.** It counts all the tasks of each stage that the log has as finished, and each published task. The stages of the profile still show only what the present owner has seen.

**Test.** `crates/simulator/scenarios/progress-under-takeover.txt`
