# Saved outputs are made again if the store answers for its names and gives no data for 10 s
Kind: promise. State: open.

**Found by** a search for what stopped [the largest query](../largest-query.md#why-the-outputs-were-given-up). It may be that cause.

**Showed.** With all of SeaweedFS's volume servers frozen, the owner began to give up saved outputs that were intact. The answer was right.

**Cause.** Nothing is given up in an outage, because the reader's probe of the store then fails too. But that probe is a `HEAD`, which SeaweedFS answers without a volume server.
The rebuild of an output then reads its saved inputs, which can go the same way.

**Fix.** Not tried. The probe could read the object. But a gateway may have it cached, and if its own volume were lost for good, queries that can be rebuilt would fail.
It would be better to wait for an output about as long as it takes to make again.

**Test.** `tests/known_issues/test_faults.py::test_saved_outputs_outlast_a_store_that_has_names_and_no_data`
