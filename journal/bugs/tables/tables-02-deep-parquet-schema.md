# A Parquet file of 4 kB with a deep schema ended any node that read its footer
Kind: crash. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A stack overflow, even from listing `information_schema.columns`.

**Cause.** The decoder recurses once for each level.

**Fix.** The schema is measured first, without recursion, and may have 64 levels. The decoder ignores the types that Thrift's
fields declare and takes the last of several schemas, so a file could show it another tree than was measured: wrong types are
refused, and it is given the first schema. The manifest list of this reproduction has its own entry.

**Test.** `tests/test_messy_files.py::test_what_is_refused_rather_than_read_wrongly`, the tables `deep` and
`deep_in_disguise`
