# A worker whose inventory is over 256 MiB cannot link to the owner of its outputs
Kind: hang. State: open.

**Showed.** The worker's state machine sends all that it has of a coordinator's queries as one message, however large. A link ends at a message of over 256 MiB,
and each new link starts with the same inventory. No real cluster has shown it: at about 1 KiB a report, one worker must hold some 250,000 outputs
when its link breaks or their queries are taken over.

**Found by** the fixer of another bug, reading for siblings.

**Cause.** `scheduler/worker/orders.rs` `send_inventory` has no bound.

**Fix.** Not made. The inventory should come in parts, which the owner adopts one by one, writing off what is unlisted only after the last.

**Test.** `crates/scheduler/tests/known_issues.rs::a_link_can_carry_the_inventory_of_a_worker_with_very_many_outputs`
