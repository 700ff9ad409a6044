# A client that went on reading after a restore got rows twice, missed others, and was told of no error
Kind: wrong. State: fixed.

**Found by** an independent test of restores.

**Showed.** The query was live in the backup. Of 400,000 rows, 67,584 came twice and as many never.

**Cause.** The query carries on after a restore, and publishes other pages under the same numbers. The new cluster id only stops clients that send it, and a `nextUri` named just a query and a page. Our Python client sends it only to addresses that it has learnt, and the shell and the console never do.

**Fix.** Each link bears its [timeline](../../timelines.md). On another, a link to any page but the first fails with the retryable `OUTPUT_LOST`.
In our own protocol each answer has the cluster's id in `Holdfast-Cluster`. The Python client, the shell and the console fail in the same way if that changes between two pages of one read.

**Cost.** A cursor also fails if its query had ended before the backup, though its pages are then the same.

**Test.** `tests/faults/test_restores.py::test_a_reader_by_trinos_protocol_gets_no_pages_of_two_timelines`; `tests/faults/test_reads_across_restores.py`
