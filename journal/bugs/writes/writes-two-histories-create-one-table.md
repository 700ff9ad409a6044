# Through REST, of two histories that created one table, the second purged files of the first
Kind: loss. State: fixed.

**Found by** a tester of [its sibling's fix](writes-two-live-histories.md).

**Showed.** A copy ran beside its original, on a sound catalog. One was `complete`, the other got `ALREADY_EXISTS`, and the files that were written before the backup were gone.

**Cause.** The second took the table for a stranger, and had the server purge its own, which was under a private name.

**Fix.** A table with the write's UUID under its name means that the write is made. And while there is one, a private table is dropped without a purge.

**Cost.** One more look at the table for a `CREATE` that is refused, and one for each private table that it leaves.

**Test.** `tests/faults/test_clones.py::test_the_second_history_to_create_a_table_leaves_it_its_files`
