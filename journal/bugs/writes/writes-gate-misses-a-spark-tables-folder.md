# A `DROP` deleted the files of a Spark table whose location is a placeholder
Kind: loss. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** An Iceberg table had been made over the Spark table's files, and was dropped.

**Cause.** Spark keeps such a table's folder in the serde's `path`, which the gate did not read.

**Fix.** It takes the folder that scans and access rules take.

**Test.** `tests/test_shared_files.py::test_a_drop_spares_the_folder_of_a_hive_table`
