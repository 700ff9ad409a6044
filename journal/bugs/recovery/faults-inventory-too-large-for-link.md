# A worker whose inventory was over 256 MiB could not link to the owner of its outputs
Kind: hang. State: fixed.

**Showed.** The worker's state machine sent all that it had of a coordinator's queries as one message, however large. A link ends at a message of over 256 MiB,
and each new link started with the same inventory. No real cluster has shown it: at about 1 KiB a report, one worker must hold some 250,000 outputs
when its link breaks or their queries are taken over.

**Found by** the fixer of another bug, reading for siblings.

**Cause.** `scheduler/worker/orders.rs` `send_inventory` had no bound. The answer had none either: each useless output got an order
of its own, and a link also ends when 16,384 messages wait for it.

**Fix.** An inventory goes in parts of about 1 MiB. The owner collects them, and acts on the whole when the last has come, so nothing is
written off for being in a later part. A new session forgets the parts of the last. Orders to discard that follow each other share a message.

**Cost.** A new kind of message. The worker encodes each report twice, once to learn its size.

**Test.** `crates/scheduler/tests/inventories.rs`, `crates/simulator/scenarios/inventory-in-parts.txt`
