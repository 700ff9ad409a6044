# A query on an overwritten object took a minute to fail while nodes kept being lost
Kind: promise. State: fixed.

**Found by** the recorded check.

**Showed.** In 20 minutes, 53 such queries took a median of 57 s and up to 110 s to get `SNAPSHOT_GONE`. They ran 7,002 tasks again, which slowed all others.

**Cause.** An overwritten file was treated like a missing one, which may be one worker's missing mount. So [every worker had to refuse it](faults-file-blamed-by-part-of-the-fleet.md), and replacements were waited for.

**Fix.** A worker fails the query at once if it reads a footer from a bucket, and finds another ETag or size than the listing pinned. The error is retryable. Files on disks still need every
worker, since each machine may have its own copy. So do Iceberg files, whose ETag is only learnt, and changes if they are restored from a copy.

**Cost.** A worker that still had the old version in its cache no longer gets the chance to answer.

**Test.** `tests/test_snapshots.py::test_one_workers_word_is_enough_that_an_object_was_overwritten`
