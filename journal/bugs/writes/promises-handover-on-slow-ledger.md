# On a slow ledger a cut-off owner kept its write from the peer that it had offered it to
Kind: promise. State: fixed.

**Showed.** With 2.4 s for a call to the ledger, a sound peer lost six claims in a row, and the write failed with the retryable
`CATALOG_UNAVAILABLE`.

**Found by** the simulator.

**Cause.** An owner waits for 5 s after [an offer](promises-21-cut-off-owner-keeps-commit.md), and then takes the log's next position
itself. The peer needs several calls to see the offer and to claim.

**Fix.** The wait doubles each time that nobody has come, up to 20 s.

**Cost.** If there are peers and none takes it, a commit is tried less often, and so fails up to four times later than `--stall-seconds`.

**Test.** `crates/simulator/tests/simulation.rs::a_peer_gets_an_offered_write_on_a_slow_ledger`
