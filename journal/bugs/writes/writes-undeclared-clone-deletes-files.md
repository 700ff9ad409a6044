# A clone with its original's paths, or one that was adopted as a move, deleted files that the original was committing
Kind: loss. State: fixed.

**Found by** running the tests that [`holdfast adopt`](../../adopt.md) had deleted, on a copy that was adopted with `--move`. Eight of ten cases failed.

**Showed.** The clone cancels a write, or is refused it. The original says `complete`, and its table is unreadable.

**Cause.** `adopt` had replaced [the marker](writes-two-live-histories.md), but nothing can make a clone at the same location run it.

**Fix.** The marker is back, in `catalog/write/lease.rs`. A least age for garbage was not built. The original does not know that it has a clone, so
every cluster would have to keep every failed write's files, against promise W5. And no age bounds a request that is already on its way.

Fixed later: [a clone of a write that was prepared already](writes-clone-of-a-prepared-write.md).

**Test.** `tests/faults/test_clones.py`
