# A Hive table lost the files of a partition over which an Iceberg table had been made
Kind: loss. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** The Iceberg table's location was one partition's folder. Its `DROP` or expiry deleted the imported files.

**Cause.** Another table's folder counted only if it lay within the deleter's.

**Fix.** A Hive table's folder also counts if it lies around it. The exception is the Iceberg table's own `data/` and `metadata/` where those are in no `name=value` folder of the Hive table,
or one table at a bucket's root would stop all erasure.

**Test.** `tests/test_shared_files.py::test_a_drop_spares_the_folder_of_a_hive_table`
