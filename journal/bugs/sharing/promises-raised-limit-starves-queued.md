# Raising `queries_at_once` stopped a waiting query for as long as its group stayed busy
Kind: hang. State: fixed.

**Showed.** The limit went from 2 to 20 while Ann had a query queued. It stayed there, with all her later ones, while 85 of Bob's ran.

**Found by** a tester of operations.

**Cause.** Each query was held to the limit of its acceptance, and newer ones kept the count above that.

**Fix.** A waiting query may also go by the limit of the account's newest running query, on any coordinator, if that one is newer than
itself. A lowered limit still holds for every query that was accepted under it.

**Cost.** Heartbeats carry two more numbers for each account with a limit.

**Test.** `crates/simulator/scenarios/queries-at-once-raised.txt`
