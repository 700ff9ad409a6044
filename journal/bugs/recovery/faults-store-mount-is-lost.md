# A node that lost the mount of its store wrote audit lines and pages to its own disk
Kind: loss. State: fixed.

**Found by** a tester of operations.

**Showed.** With a store on a shared disk, 48 of 48 queries had no audit line, for good. From a worker, `complete` results had no pages.

**Cause.** A put makes every missing folder, the store's own too, and a missing folder reads as empty. The marker was read only at the start.

**Fix.** Each request to a store in a folder fails, as in an outage, unless the folder has the marker, or is the one that had it last.
The one that was opened counts only until then: a tester of the fix mounted the disk late.

**Cost.** Two `stat`s for each request to such a store, other than a read that succeeds.

**Test.** `crates/store/src/mounted.rs::a_store_neither_seems_empty_nor_takes_writes_until_its_disk_is_back`, and the next there
