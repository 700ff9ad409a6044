# The memory that commits share was counted in pages, whatever their size
Kind: crash. State: fixed.

**Showed.** A page counted as 8 MiB, but one file's description may have 64, so the commits of a coordinator could hold 2 GiB for
256 MiB. And two writes of sixteen tiny pages took all of it, and kept every other waiting while their catalog was slow.

**Found by** the fixer of the coordinator's memory, reading for siblings.

**Cause.** `coordinator/driver/commit.rs` went by the log, which has no sizes.

**Fix.** It goes by the bytes in the indexes of the pages. A commit of under 1 MiB never waits.

**Cost.** One more request to the store for each task of a write whose pages are not in the log.

**Test.** `crates/coordinator/src/driver/commit.rs::commits_share_their_memory_by_bytes_and_a_small_one_never_waits`
