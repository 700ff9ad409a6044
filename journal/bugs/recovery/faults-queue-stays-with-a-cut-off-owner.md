# Queries that are queued at a coordinator which has lost the store can wait for minutes, though another coordinator could run them
Kind: promise. State: fixed.

**Found by** the harsh form of the recorded check, in which one coordinator has `--max-running-adhoc=3`. The default is 1,024.

**Showed.** Six writes were accepted just before that coordinator's store stalled for 90 s, and ended after 85 to 91 s. A seventh was cancelled at a peer, and had no line in the audit log 69 s later: its owner noticed the cancel only after 85 s.
With one place, twelve writes and the store down, five were complete after three minutes. With twelve places, all were after one.

**Cause.** An owner offers a query to its peers only after that query has been stuck itself (`scheduler/src/owner/query/handover.rs`). One in the queue has tried nothing.
So each waits for a place, and then holds it through a try of its own, which takes up to 30 s.

**Fix.** While an owner's places are all taken, and a quarter of them by queries that it offers, it offers its queue too. The peer admits those like any other, so `queries_at_once` holds.
A query moves that way only once, so a fault that is everybody's sends no queue round.

**Test.** `tests/faults/test_handovers.py::test_the_queue_of_an_owner_that_has_lost_the_store_moves_too`
