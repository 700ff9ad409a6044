# A table that shares files can lose them while another cluster's `DROP` has hidden it, if that puts it back
Kind: loss. State: open.

**Found by** a review of [the deletion gate](../deletion-gate.md).

**Showed.** A `DROP` hid a table, the table's source was dropped and purged, and the catalog then denied the first `DROP`. The table came back without its files.

**Cause.** The gate passed over a hidden table that it could not read, or that had the UUID of the one being dropped. Otherwise a damaged table could never be got out of the way, nor the files of two twins go.

**Fix.** In part. The gate waits for such a table while the `DROP` that has hidden it is running.

What is left takes a table that is unreadable or a twin, that is hidden just when the other's [delay](../delayed-deletion.md) ends, and that no running `DROP` of this cluster accounts for: another cluster has hidden it,
or a request that arrived after its `DROP` had ended. In the catalog it looks the same as one that is dropped for good, and the protocol has no way to say more.

**Precaution.** Set `gc.enabled = false` on a table whose files another table imports.

**Workaround.** Set `gc.enabled = false` on tables that share files.

**Test.** `tests/known_issues/test_files.py::test_a_twin_that_another_cluster_hides_and_puts_back_has_its_files`. For what is fixed:
`tests/test_shared_files.py::test_a_table_that_a_drop_has_hidden_and_puts_back_has_its_files`
