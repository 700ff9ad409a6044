# A coordinator whose port refused connections during a short pause was taken to have exited
Kind: promise. State: fixed.

**Found by** a review of every place that concludes an exit.

**Showed.** An expiry did not wait for its submission. It then accepted the query, which failed with `SNAPSHOT_GONE` (W9). By reading, a 429 could be false in the same way (A17).
On loopback, 30 s were enough to shut out a coordinator of 0.2.

**Cause.** A closed port and 1.4 s without a heartbeat counted as proof.

**Fix.** Whoever relies on the exit first [vetoes that node's submissions](../../vetoes.md) in the ledger. The archive no longer looks at ports.

**Test.** `tests/faults/test_vetoes.py`
