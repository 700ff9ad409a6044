# A write's files that lost stayed for ever if its query expired before a sweep got there
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The next sweep found a tombstone, and deleted the note without the files.

**Cause.** Only the log said which files had lost.

**Fix.** The step that retires a write keeps its verdict under a key of its own, until the files have been collected once, or a dropped
table's purged. Holding the expiry back instead would have let a catalog that is down keep results alive. A write that an earlier release
retired has no verdict, and is collected from its log as before.

**Cost.** A new key, `verdict/`, for each write, usually until the next sweep.

**Test.** `tests/faults/test_collector.py::test_files_that_lost_go_though_their_query_expired_before_any_sweep_got_there`
