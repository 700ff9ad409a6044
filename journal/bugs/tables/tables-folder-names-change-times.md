# A partition's folder cut the time in its file, and two texts became one timestamp
Kind: wrong. State: fixed.

**Found by** a tester of the connectors.

**Showed.** Polars names a folder by whole seconds, so `01:02:03.456789` read as `01:02:03`. `k=2024-01-01` and `k=2024-01-01T00:00:00` were one group.

**Cause.** [The earlier fix](tables-partition-values.md) covered bytes and numbers only.

**Fix.** A time in the file wins over the path. No type is inferred under which distinct texts are one value.

**Test.** `tests/test_messy_files.py::test_the_name_of_a_folder_cuts_no_time_and_merges_no_texts`
