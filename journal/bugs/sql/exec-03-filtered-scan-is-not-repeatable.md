# One lost worker failed a plain join with `NOT_REPEATABLE`
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A scan through a runtime filter of sparse keys gave other rows on a warm worker than on its cold replacement.

**Cause.** The Bloom filter passed one stranger in 200, and the scan was free to skip the pages outside the keys' runs, or not. Which
strangers came out depended on the cache.

**Fix.** A value that passes the Bloom filter is also looked up in the sorted keys, from which the runs are made. So the filter passes
nothing that the scan may skip.

**Cost.** A binary search for each row that passes a filter of up to 65,536 sparse keys.

**Test.** `crates/exec/src/runtime_filter/key_set.rs::no_stranger_passes_that_a_scan_may_skip`
