# A stage that reads thousands of small saved outputs crawls while workers are lost every few seconds
Kind: promise. State: open.

**Found by** [the largest query](../largest-query.md), on 16 real workers.

**Showed.** A worker went every 6 s, with some 500 saved outputs, and the fleet restored about 110 a second. Readers need them all, so they hardly ran for three minutes. The links were a third full.

**Cause.** A worker restores two outputs at once whatever their size (`AT_ONCE_PER_WORKER` in `restores.rs`), so the store's latency limits the rate.

**Fix.** Not tried: bound each worker's restores by their bytes.

**Test.** `crates/simulator/tests/known_issues.rs::many_small_outputs_are_restored_as_soon_as_a_few_large_ones`
