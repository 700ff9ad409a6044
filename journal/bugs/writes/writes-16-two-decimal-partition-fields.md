# After one `INSERT`, Trino and Spark could not read a table with two partition fields of one decimal type
Kind: loss. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** "Can't redefine: decimal_10_2", for the earlier rows too.

**Cause.** The `iceberg` crate named each fixed type of a manifest's Avro schema by its size alone.

**Fix.** We encode manifests ourselves (`catalog/write/manifests.rs`), and name such a type by its field's id. Siblings: two
`fixed(n)` fields had the same fault, names that Avro forbids are now spelled as Java spells them, and a zoned timestamp says that it is one.

**Test.** `tests/catalogs/test_shared_tables.py::test_two_partition_fields_have_one_type`
