# A stage that reads thousands of small saved outputs crawls while workers are lost every few seconds
Kind: promise. State: open.

**Found by** [the largest query](../largest-query.md), on 16 real workers.

**Showed.** A worker went every 6 s, with some 500 saved outputs, and the fleet restored about 110 a second. Readers need them all, so they hardly ran for three minutes. The links were a third full.

**Cause.** A worker restores two outputs at once whatever their size (`AT_ONCE_PER_WORKER` in `restores.rs`), so the store's latency limits the rate.

**Fix.** `cc40baa6` lets a worker restore up to 16 outputs at once, within 32 MiB. Simulated, the test's query then takes 14.7 s in place of 25.2, with as many requests.
But three rounds of a long query on 16 workers took 889 s either way, and `wide-terabyte.txt` under `large-fleet` 179 s (171 to 180) in place of 172 (171 to 179), over three seeds.
It is left out until it has run on real processes, since it also sends more requests at once to a store that [can be swamped](faults-readers-swamp-the-store.md).

**Test.** `crates/simulator/tests/known_issues.rs::many_small_outputs_are_restored_as_soon_as_a_few_large_ones`
