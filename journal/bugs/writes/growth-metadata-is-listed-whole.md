# The keys that were listed for each statement grew with a table's versions of the last day
Kind: promise. State: fixed.

**Found by** [a soak](../../soak.md#an-hour-on-a-release-build).

**Showed.** From 10 to 19 keys for each statement in an hour.

**Cause.** Metadata files are kept for a day. Their whole folder was listed every ten minutes for outdated ones, for the leases of a write that had failed, and by each expiry that met a query of another table, for its snapshot's list.

**Fix.** A search for manifest lists begins at their names, which sort after the versions. The next look for outdated files waits until the table's writes may have doubled them,
or for a tenth of the time for which they are kept. Near the limit on their size it comes after a tenth as many writes. So the keys for each write are bounded on average, though each look lists more.
A short soak listed 152 keys of metadata in its first four minutes. Before the change to the expiry, one had listed 2,585 in five.

**Cost.** An outdated file can stay 2.4 hours longer. Another engine's commits do not hasten a look.

**Test.** `tests/test_growth.py::test_an_expiry_beside_a_reader_of_another_table_lists_no_metadata_files`. The pace of the looks has no test, and the hour was not run again.
