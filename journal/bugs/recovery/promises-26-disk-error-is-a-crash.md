# An I/O error in a spill failed its query with `INTERNAL`
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Three attempts met `EIO` within a second, and counted as three crashes.

**Cause.** Only a full disk was recognized among the system's errors.

**Fix.** Every other is `DISK_FAILED`, and the task runs elsewhere. The same errors in writing an output were called
`DISK_FULL`, and are now told apart. Another sibling: an upload that is not found, because the answer to its completion was
lost, counted as a crash, and is now `STORE_UNAVAILABLE`.

**Test.** `crates/worker/src/failure.rs::a_failure_is_recognized_under_every_wrapper`
