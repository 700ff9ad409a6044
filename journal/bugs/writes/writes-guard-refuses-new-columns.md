# Through REST, `CREATE OR REPLACE VIEW` with other columns gives `NOT_SUPPORTED`
Kind: promise. State: fixed.

**Found by** an independent test of [the condition on views](../../late-requests.md#views-have-a-condition-after-all), which had caused it.

**Showed.** Apache's server said that it did not know the version.

**Cause.** The new version asked for an id below its guard's. The server then chooses another, and forgets that if the version has a new schema.

**Fix.** It asks for the id after the guard's.

**Test.** `tests/faults/test_late_requests.py::test_a_view_can_be_replaced_by_ones_with_other_columns`
