# A write never ended if its owner alone lost the store as it committed
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The write was still committing after 60 s, with a time limit of 20 s, beside a sound coordinator. It completed, once, as soon as
its owner was killed. A query whose next record was too large for the ledger itself hung likewise.

**Cause.** `scheduler/peers.rs` gave an owner's queries away if it reached no worker, but not if it alone could not reach the store or a
catalog. A commit that is in doubt is ended by no cancel or limit, and no ending is written behind a record that is stuck.

**Fix.** An owner whose commit, record or search for a chosen output has been failing for 3 s offers that query in its heartbeat, and one that has yet to try claims
it (`scheduler/owner/query/handover.rs`). So does one whose try hangs for a minute. A probe was rejected: none covers all that a commit needs. The
offer says how long the commit has been tried and whether anything was sent, so a write that no coordinator can commit still fails after
`--stall-seconds`. That part holds only for a claim at the offer's position in the log, which the owner takes itself before it tries again.

**Cost.** In an outage that all share, such a query changes hands, half as often with each time round: 13 times in five minutes among three.

**Test.** `tests/faults/test_handovers.py::test_a_sound_peer_finishes_the_commit_of_an_owner_that_has_lost_the_store`,
`crates/simulator/scenarios/cut-off-owners.txt`, `crates/simulator/scenarios/all-coordinators-cut-off.txt`,
`crates/simulator/tests/simulation.rs::the_promises_hold_when_some_coordinators_lose_the_store_and_the_catalog_for_good`
