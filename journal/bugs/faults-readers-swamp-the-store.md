# A shuffle of thousands of saved outputs can swamp a small store, and stand still while part of that store is down
Kind: hang. State: open.

**Found by** [the largest query](../largest-query.md), on 64 real workers.

**Showed.** Readers sent the store 10,000 small requests a second, and two of its machines ran out of memory. The query then finished no new task for five minutes, until we stopped it.

**Cause.** A reader that gets no answer from a holder asks the store for each of that holder's outputs, and all readers do so together. They do the same when a restore has failed.
The standstill is probably because an output that the store answers with errors is made again only after a long wait, while each lost worker uncovers more such outputs.

**Fix.** In part. Readers now give a holder of many outputs two more rounds, and a failed restore is tried on another worker first. That has not run at this size.
What remains needs a budget for direct reads that all readers share, and a quicker verdict on outputs that the store cannot give.

**Test.** `crates/simulator/tests/known_issues.rs::readers_do_not_each_ask_the_store_for_all_that_a_slow_holder_has`. The simulator has no store that is partly down.
