# A shuffle of thousands of saved outputs can swamp a small store, and stand still while part of that store is down
Kind: hang. State: fixed.

**Found by** [the largest query](../../largest-query.md), on 64 real workers.

**Showed.** Readers sent the store 10,000 small requests a second, and two of its machines ran out of memory. The query then finished no new task for five minutes, until we stopped it.

**Cause.** A reader that gets no answer from a holder asks the store for each of that holder's outputs, and all readers do so together. They do the same when a restore has failed.
The standstill is probably because an output that the store answers with errors is made again only after a long wait, while each lost worker uncovers more such outputs.

**Fix.** The readers of a stage [share one window](../../bounded-recovery.md) of 256 fetches to the store. They ask it for none of a slow holder's many outputs until that has failed three rounds.
A restore that the store refuses, or serves slowly, no longer sends them there. This has not run at that size.

**Test.** `crates/simulator/scenarios/holder-of-many-outputs-stays-slow.txt`, `crates/simulator/scenarios/store-partly-down-under-restores.txt`, `crates/simulator/scenarios/store-partly-lost-under-restores.txt`
