# A manifest list that was cut between two blocks lost rows silently if its snapshot had neither totals nor a parent
Kind: loss. State: fixed.

**Found by** a review of the fixed entries.

**Showed.** The table was read without the manifests that were cut off. An `INSERT` read the list in the same way, and so carried the loss on.

**Cause.** Avro has no mark at its end, Iceberg records no length or checksum of a list, and [the totals](../writes/writes-21-insert-buries-a-damaged-list.md) are optional.

**Fix.** A list that nothing verifies is refused, unless `--trust-manifest-lists` names its catalog. DuckDB 1.4 writes no totals, so a list that
has a manifest of its own snapshot must be accepted. The cuts that this misses are [a limit of the format](../../truncated-manifest-lists.md).

**Test.** `tests/test_manifest_lists.py::test_a_list_that_nothing_verifies_is_read_only_in_a_catalog_that_trusts_it`
