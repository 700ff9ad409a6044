# A query that its owner still runs fails because a peer has no room for it
Kind: promise. State: fixed.

**Showed.** A coordinator had a long notice, and its only peer was too full to take its query. After `--stall-seconds` the peer failed the
query with `OUT_OF_MEMORY`, though the owner could have finished it.

**Found by** the fixer of [the texts of live queries](../security/security-18-texts-of-live-queries.md), reading that fix, with which it came.

**Cause.** `coordinator/recovery/orphan.rs` took every query that it was offered for one whose owner has gone.

**Fix.** It fails a query for lack of room only once the owner has gone.

**Test.** `tests/test_coordinator_memory.py::test_a_query_for_which_no_peer_has_room_stays_with_its_owner_during_a_notice`
