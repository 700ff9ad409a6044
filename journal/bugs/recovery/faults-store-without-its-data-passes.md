# Saved outputs are made again if the store answers for its names and gives no data for 10 s
Kind: promise. State: fixed.

**Found by** a search for what stopped [the largest query](../../largest-query.md#why-the-outputs-were-given-up). It may be that cause.

**Showed.** With all of SeaweedFS's volume servers frozen, the owner began to give up saved outputs that were intact. The answer was right.

**Cause.** Nothing is given up in an outage, because the reader's probe of the store then fails too. But that probe is a `HEAD`, which SeaweedFS answers without a volume server.
The rebuild of an output then reads its saved inputs, which can go the same way.

**Fix.** Outputs that the store refuses [are waited for](../../bounded-recovery.md) for half of `--stall-seconds`. The probe is as it was: a gateway may have its object cached.

**Cost.** If a part of the store has gone for good, a query loses 150 s before it makes those outputs again. For a single output whose inputs are still there it is 30 s.

**Test.** `tests/faults/test_strained_store.py::test_saved_outputs_outlast_a_store_that_has_names_and_no_data`, `crates/simulator/scenarios/store-partly-down.txt`, `crates/simulator/scenarios/store-partly-lost.txt`
