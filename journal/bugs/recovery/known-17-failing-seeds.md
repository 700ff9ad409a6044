# Four ways to starve a query, or to run a task needlessly
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Seeds 1462 and 8001554 of the crowded mix starved a user's oldest query. Seeds 85416 and 5614784 ran a task
twice.

**Cause.** A: a flood of equal queries ran the oldest's share into debt, which an older query then had to pay off. B: every
free place went to the smallest query that was entitled to one. C: a successor trusted the log about a saved output that its
own listing lacked, and released its input. D: a worker with a notice gave outputs up by its share of the upload budget from
before the notice.

**Fix.** A: the debt is forgiven when an older query comes. B: a free place goes to the oldest while that has less than its
quarter. C: such an output is lost, and nothing is released while the store is being searched. D: that share is not believed
until the next heartbeat has brought a new one. The starvation checker also blamed a write that waited for its catalog. It
now judges such a write by its tries to commit, and that user's next query too.

**Test.** `crates/sharing/src/queue.rs::an_older_query_does_not_pay_for_the_turns_that_a_flood_has_had_as_the_oldest`,
`crates/simulator/scenarios/oldest-gets-a-place.txt`, `crates/simulator/scenarios/lost-under-takeover.txt`,
`crates/simulator/scenarios/short-notice-small-output.txt`
