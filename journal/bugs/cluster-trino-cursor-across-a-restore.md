# A Trino client that went on reading after a restore got rows twice, missed others, and was told `FINISHED`
Kind: wrong. State: fixed.

**Found by** an independent test of restores.

**Showed.** The query was live in the backup. Of 400,000 rows, 67,584 came twice and as many never.

**Cause.** The query carries on after a restore, and publishes other pages under the same numbers. The new cluster id only stops clients that send it, and a `nextUri` named just a query and a page.

**Fix.** Each link bears its [timeline](../timelines.md). On another, a link to any page but the first fails with the retryable `OUTPUT_LOST`.

**Cost.** A cursor also fails if its query had ended before the backup, though its pages are then the same.

**Test.** `tests/faults/test_restores.py::test_a_reader_by_trinos_protocol_gets_no_pages_of_two_timelines`
