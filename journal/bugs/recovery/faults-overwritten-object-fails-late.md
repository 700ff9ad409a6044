# A query on an overwritten object took a minute to fail while nodes kept being lost
Kind: promise. State: fixed.

**Found by** the recorded check.

**Showed.** In 20 minutes, 53 such queries took a median of 57 s and up to 110 s to get `SNAPSHOT_GONE`. They ran 7,002 tasks again, which slowed all others.

**Cause.** An overwritten file was treated like a missing one, which may be one worker's missing mount. So [every worker had to refuse it](faults-file-blamed-by-part-of-the-fleet.md), and replacements were waited for.

**Fix.** A worker says so if it reads a footer from a bucket, and finds another ETag or size than the listing pinned. After two such workers the rest are asked at once, with no probes
and no wait for replacements. Files on disks keep the slow way, and so do Iceberg files, whose ETag is only learnt and changes if they are restored from a copy.

The first form, `15be8f25`, took one worker's word, and the median fell to 2 s. But a tester gave one worker of three an endpoint with other versions of the files, and all six queries failed where none had.
With the present form, 205 such queries in an hour took a median of 15 s, and up to 75 s.

**Cost.** A second tester had only misled workers left for 3 to 20 s, while the sound one was replaced or frozen. All seven queries got the retryable error, where they had waited and completed.
The wait is now made if all the workers that refuse the file have lately been wrong about one. Otherwise it is not: that takes a wrong endpoint which has the same keys
and has yet to fail a task, whereas the wait cost every query on an overwritten file 30 s.

**Test.** `tests/test_snapshots.py::test_one_round_of_the_workers_shows_that_an_object_was_overwritten`, `::test_workers_whose_endpoint_has_other_versions_fail_no_query`
