# Files were deleted that a Hive partition outside its table's folder has
Kind: loss. State: fixed.

**Found by** a reading of the manual, which warned of it.

**Showed.** A partition was added with the location of an Iceberg table's data files. A `DROP` or an expiry of that table deleted them.

**Cause.** [The gate](../../deletion-gate.md) took a Hive table to have only what lies in its own folder.

**Fix.** It loads the location of every partition. Nothing in a table shows that a partition has moved, so each check does that anew. `--assume-unshared` spares a large metastore the work.

**Test.** `tests/test_shared_files.py::test_the_files_of_a_hive_partition_outside_its_tables_folder_stay`
