# A stage that reads thousands of small saved outputs crawls while workers are lost every few seconds
Kind: promise. State: fixed.

**Found by** [the largest query](../../largest-query.md), on 16 real workers.

**Showed.** A worker went every 6 s, with some 500 saved outputs, and the fleet restored about 110 a second. Readers need them all, so they hardly ran for three minutes. The links were a third full.

**Cause.** A worker restores two outputs at once whatever their size (`AT_ONCE_PER_WORKER` in `restores.rs`), so the store's latency limits the rate.

**Fix.** A worker restores up to 16 outputs at once, within 32 MiB, as `cc40baa6` had tried. Simulated, the test's query then took 14.7 s in place of 25.2, with as many requests.
So that this [swamps no store](faults-readers-swamp-the-store.md), it holds only while the query has under 256 restores under way, and the store has refused it nothing for a minute.

**Test.** `crates/simulator/scenarios/many-small-outputs-to-restore.txt`
