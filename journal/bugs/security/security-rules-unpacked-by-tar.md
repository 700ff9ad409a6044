# Users, rules and limits that `tar` unpacked with their folder never took effect
Kind: hole. State: fixed.

**Found by** a tester of operations.

**Showed.** A revoked token and a withdrawn right went on working, without a line in the log.

**Cause.** A regression, by [the wait for a file's writer](security-half-written-rules.md). `tar` sets the folder's time last, which was taken for a write to the file, and no close followed.

**Fix.** Only events of the present file count. A change that waits for its writer is logged every 10 s, as it does if only the file's own time is then set by its path.

**Test.** `crates/net/src/watched_file.rs::neither_the_folders_time_nor_a_file_that_was_replaced_is_taken_for_a_writer`
