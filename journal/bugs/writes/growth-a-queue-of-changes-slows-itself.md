# The longer a table's queue of changes, the more each of them had to read
Kind: hang. State: fixed.

**Found by** the independent check, and measured by an independent test of long runs and scarce resources.

**Showed.** With 47 changes waiting for one table, a write waited ten minutes. An `UPDATE` took 46 requests in such a queue, and 19 alone.

**Cause.** A change reads the manifests of all the commits since its snapshot twice: to look for conflicts, and for the deletes that it replaces. Each kept them to itself.

**Fix.** The commits of a coordinator share one cache of manifests. Its key has the table's schema, since a commit writes partition values back. In a queue of 24, a change read 27
manifests and lists. With the cache for conflicts alone it still read 13.

**What is left.** A table still takes one change of rows at a time, so a wait grows in step with the queue. The queue has no bound of its own: a 429 would refuse batches that complete today.

**Test.** `tests/test_growth.py::test_a_change_of_rows_reads_no_more_manifests_for_having_waited_in_a_queue`.
