# Parquet's `ENUM` was `varbinary`
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `RED` came out in Base64.

**Cause.** Arrow's decoder makes bytes of it.

**Fix.** It is asked for text, at any depth.

**Test.** `tests/test_messy_files.py::test_what_is_read`, the table `enums`
