# An ended query had no audit line for as long as its owner alone was without the store
Kind: promise. State: fixed.

**Showed.** A query of 66 tasks had no line 34 s after its end, beside sound coordinators. It also stayed in the live index.

**Found by** the recorded check, and a tester of the core.

**Cause.** Retiring queues the line, and needs the store for a larger log or profile. Peers left the query alone, since its owner was alive.

**Fix.** A coordinator that fails to put those in the store, or takes 5 s over it, deletes the query's hint of an owner. Any coordinator
then retires it.

**Cost.** Such a query loses its profile, also if the store was only slow. In an outage that all share, every coordinator tries.

**Test.** `tests/faults/test_handovers.py::test_a_sound_peer_retires_and_audits_the_query_of_an_owner_that_has_lost_the_store`
