# A complete write whose record the store had lost answered 410 at once
Kind: promise. State: fixed.

**Showed.** Its page was `EXPIRED` seconds after its end, a day before the retention had passed.

**Found by** the recorded check, and a tester of the core.

**Cause.** The outline in the ledger had no pages, and a retryable error would have invited a second write.

**Fix.** The outline of a write keeps its column and its one page, the count. Outlines of earlier versions answer as before.

**Cost.** A few hundred bytes of the ledger for each write with a large log.

**Test.** `tests/faults/test_lost_records.py::test_a_complete_write_keeps_its_count`
