# After a `DELETE` replaced one of Spark's deletion vectors, the expiry of Iceberg's Java library deleted the others
Kind: loss. State: fixed.

**Found by** a review of the journal, and reproduced with Spark.

**Showed.** The table could not be read after `Table.expireSnapshots()`.

**Cause.** The library deletes the file of any `DELETED` entry, though live vectors share it.

**Fix.** A vector in another engine's Puffin file leaves without such an entry. Spark's own `DELETE` still sets the trap.

**Test.** `tests/catalogs/test_changed_rows.py::test_the_java_librarys_expiry_of_one_deletion_vector_spares_the_others`
