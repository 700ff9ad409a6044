# A query failed with `OUTPUT_LOST` though a live worker had the output
Kind: promise. State: fixed.

**Showed.** By reading, in [stale-not-found](../../stale-not-found.md): the store loses an output that published pages rest on,
and a reader cannot reach its holder.

**Cause.** The owner gave up any output that the store had lost.

**Fix.** Its holder saves such an output again. It counts as saved meanwhile, so the seal never goes back.

**Cost.** A new order to workers.

**Test.** `crates/simulator/scenarios/seal-saved-again.txt`
