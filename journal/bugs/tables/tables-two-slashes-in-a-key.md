# A key with two slashes in a row stopped its table
Kind: promise. State: fixed.

**Found by** an outside check of `30fea0d4`.

**Showed.** An Iceberg table with `data//new/x.parquet` gave `NOT_SUPPORTED`. One such key in a folder gave `CORRUPT_FILE`, even below `_logs/`.
Trino reads both.

**Cause.** `object_store`'s parser of paths refuses an empty segment, and the library parses every key that it lists.

**Fix.** Addresses are built with `Path::join`, which keeps an empty segment. A listing's keys pass the library's parser with a random
placeholder in each (`crates/store/src/exact_keys.rs`). A fork of the library, or signing requests ourselves for three clouds, would have been far more code.
`Address::real` merges slashes, for access rules and the overlap with the store; `Address::below`, which confines a warehouse, does not.
A location that is empty as spelled but not once merged is an error, where reading it literally would give no rows.

**Cost.** No `Path` can begin with a slash. `s3://bucket//a` was read as `s3://bucket/a`, which is another object, and is now refused.

**Test.** `tests/catalogs/test_two_slashes.py`
