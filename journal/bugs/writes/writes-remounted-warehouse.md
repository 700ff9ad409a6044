# A warehouse whose disk was unmounted for a moment lost writes, made some twice, and left tables unreadable
Kind: loss. State: fixed.

**Found by** a tester of operations.

**Showed.** With `umount` and `mount` under `INSERT`s, 5 of 1,360 that were `complete` were not in their tables. Records named metadata files that lay beneath the mount, and the log got a gap.

**Cause.** A commit that was under way wrote to the folder beneath the mount, making any folders that it needed. A record there followed from the last that a coordinator knew, and so passed.
Receipts that were read there stayed in the cache, in place of the real ones.

**Fix.** Each look at the log, and each round of a commit, keeps the log's first record open. The disk is then busy, and cannot be unmounted. Against a lazy unmount, the path must still lead to that file, on
the same mount, before anything is believed or offered. A folder without that record is unavailable, whatever later ones it has. The cache of receipts is emptied when any of this fails, or the log is damaged.
An `INSERT` whose worker has just written beneath the mount fails with `COMMIT_CONFLICT`. A warehouse's very first write [has no record to go by](writes-new-ledger-without-the-mount.md).

**Cost.** On a disk, a look opens one more file twice, and a commit some seven times. `umount` says that the disk is busy during those. A running coordinator needs the first record, as one that starts does.

**Test.** `crates/catalog/src/metastore/warehouse/tests/damage.rs::nothing_beneath_a_warehouses_mount_counts_as_written`
