# A copy of a warehouse wrote into the original, whose `DROP` then deleted the copy's table
Kind: loss. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A complete `INSERT` was gone.

**Cause.** Iceberg's paths are absolute, and only a purge asked whether one was below the root.

**Fix.** A table or view outside the root is neither read nor written, and the error says how to copy it. It can be dropped, which
removes no file. A commit checks too, in case coordinators have different folders under one name.

**Test.** `crates/catalog/src/metastore/warehouse/tests/damage.rs::a_copy_of_a_warehouse_neither_reads_nor_writes_the_originals_tables`
