# Statements that have waited for a planning thread compute on long after their clients have gone
Kind: hang. State: fixed.

**Showed.** One user sent 32 statements that each plan for over 30 s. The last eight waited 30 s for a thread, and then kept the cores busy
for 30 s more. A full queue held over an hour of that.

**Found by** the reproduction of an earlier bug, run again after its fix.

**Cause.** `coordinator/being_planned.rs` counted only computing.

**Fix.** The 30 s count the wait for a thread too. If that used any of them the answer is 429, since the statement may be innocent.
The wait may use only 20 s, so that whatever gets a thread has 10 s left, however long the queue is.

**Cost.** A statement that would have had its turn after 20 s is refused, and has to be sent again.

**Test.** `crates/coordinator/src/being_planned.rs::waiting_for_a_thread_uses_up_the_deadline_and_blames_no_query_but_waiting_for_a_catalog_does_not`
