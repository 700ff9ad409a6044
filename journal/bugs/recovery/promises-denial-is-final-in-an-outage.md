# A coordinator that alone was refused by the store failed a sound query for good, if the store then went down
Kind: promise. State: fixed.

**Found by** the harsh check, with seed 50901.

**Showed.** A submission got 403 `PERMISSION_DENIED` from a coordinator whose every request the store refused. The store's gateway had just been killed.

**Cause.** A denial is doubted if [the store refuses its marker too](promises-20-refused-coordinator.md), or [a peer can plan the statement](promises-bucket-refuses-one-coordinator.md).
In an outage the read of the marker gets no answer, and no peer can plan. Both counted as confirmation.

**Fix.** A denial of the node's credentials is final only once the store has served the marker. Denials by the access rules, and those that name one place, are as before.

**Cost.** While the store is down or takes over 2 s, wrong credentials for a catalog give 503 and not 403.

**Test.** `tests/faults/test_silent_coordinators.py::test_a_denial_of_a_coordinators_key_is_not_final_while_the_store_is_down`
