# A write never ends if its owner alone loses the store as it commits
Kind: hang. State: open.

**Showed.** The write was still committing after 60 s, with a time limit of 20 s, beside a sound coordinator. It completed, once, as soon as
its owner was killed. Nothing in `/v1/cluster` points at that owner.

**Cause.** `scheduler/peers.rs` gives an owner's queries away if it reaches no worker, but not if it alone cannot reach the store or a
catalog. A commit that is in doubt is ended by no cancel or limit.

**Fix.** Not tried yet. A sick owner hands its queries over.

**Test.** `tests/known_issues/test_promises.py::test_a_sound_peer_finishes_the_commit_of_an_owner_that_has_lost_the_store`
