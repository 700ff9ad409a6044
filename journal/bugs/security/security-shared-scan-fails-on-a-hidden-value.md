# A query that shared its work with other viewers failed on their rows
Kind: hole. State: fixed.

**Showed.** The second viewer of a tile got `NOT_SUPPORTED` for another's 2⁵³ + 1 among doubles, and so did a query of `customer = 7` on many small files.
Others' rows also made a query pass its limit on bytes scanned, and through a join its time limit.

**Cause.** The shared plan reads all viewers' rows. It asked only for the columns' types, took any inner join, and heeded limits only while entries were missing.

**Fix.** See [the journal](../../reuse-beneath-filters.md#sharing-among-viewers).

**Test.** `tests/test_reuse_for_viewers.py::test_no_scan_fails_on_another_viewers_value`, and the tests after it.
