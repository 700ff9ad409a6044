# A folder of Databricks gave replaced and uncommitted rows, and ids beyond 2⁵³ merged if another file had doubles
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Rows were doubled; two ids were one.

**Cause.** Databricks' marks were passed over as hidden names. Integers were cast to doubles unchecked.

**Fix.** `folder/databricks.rs` follows the marks, in folders and in a metastore's partitions. It is written from Databricks'
description, and has met no real table. An integer that no double holds [fails the
query](tables-08-values-changed-on-the-way-in.md).

**Cost.** Each query reads every `_committed_*` file of the folders that it lists.

**Test.** `tests/test_messy_files.py::test_what_is_read`, the table `databricks`;
`tests/test_messy_files.py::test_what_is_refused_rather_than_read_wrongly`, the table `large_ids`
