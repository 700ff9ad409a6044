# A client without `PARAMETRIC_DATETIME` got one key for two times of a map
Kind: wrong. State: fixed.

**Found by** an independent test of clients.

**Showed.** Keys a microsecond apart were both `2024-01-01 00:00:00.000`, so the client's parser kept one entry. Trino 476 gives such a client both keys in full.

**Cause.** Keys were rounded to milliseconds like any other time.

**Fix.** Keys are never rounded.

**Test.** `crates/coordinator/src/json/mod.rs::no_key_of_a_map_is_rounded`
