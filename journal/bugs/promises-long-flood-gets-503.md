# A flood's refusal is 503 in place of 429 if one user has more than 64 MiB of requests waiting for 10 s
Kind: promise. State: open.

**Found by** a review of [the fix for floods](sharing/promises-flood-gets-503.md).

**Showed.** With etcd 0.25 s away, the last of 600 refusals waited over 10 s for their turn, and got 503 (L7). That is mended. A request that finds its user's 64 MiB of bodies taken, which is
4,096 small ones, still gets 503 after 10 s.

**Cause.** A 429 needs the ledger's word that nobody has accepted the id. The wait for that had a limit of its own.

**Fix.** In part. A refusal now waits for as long as others are being proved, so it gets 503 only if the ledger or a peer does not answer.

Some bound must stay. If refusals arrive faster than the ledger can be read, each has to be kept, or be answered without the ledger's word. Memory is finite, and a 429 without that word may be false.

**Cost.** A refusal in a flood can take longer than 10 s.

**Workaround.** Repeat the request under the same id, after its `Retry-After`.

**Test.** `tests/known_issues/test_overload.py::test_a_flood_of_more_bodies_than_a_user_may_have_waiting_gets_429`. For what is fixed:
`tests/faults/test_ledger_overload.py::test_a_flood_gets_429_however_long_a_slow_ledger_takes_over_it`, and the test after it
