# A reader acknowledged pages from before a restore to the restored cluster, and missed rows when it was run again
Kind: wrong. State: fixed.

**Found by** an independent test of [the fix before it](cluster-trino-cursor-across-a-restore.md).

**Showed.** The reader got `OUTPUT_LOST`, as it should. Run again by the manual's recipe, it began after the acknowledged pages, and 18,432 of 400,000 rows never came.

**Cause.** Only pages were checked for the cluster's id. The restored cluster had other rows under the acknowledged numbers.

**Fix.** The Python client and the shell send each acknowledgement with the id of the cluster that served the page. Another refuses it.

**Test.** `tests/faults/test_reads_across_restores.py::test_a_restored_cluster_takes_no_acknowledgement_of_its_originals_pages`
