# A clone that was never declared to `holdfast adopt`, and alone was refused a commit that both share, could delete that commit's files
Kind: loss. State: fixed.

**Found by** running the old test of [its sibling](writes-copy-of-a-committing-write.md) on a copy that was adopted with `--move`.

**Showed.** It takes all of these. A cluster is cloned with the very same paths and started without `holdfast adopt`, or `--move` is untrue. A write was committing at
that moment. The REST catalog refuses its rows to the clone alone. The clone's collector then comes between the original's look at its files and the arrival of its commit.
The table is unreadable. The two other ways that the sibling names were open to such a clone too.

**Cause.** Both have the same files, token and preparer, so the original's manifest list looks like one that a dead owner of the clone has left.

**Fix.** [A manifest list is a lease](../../leases-on-files.md) of an hour on the write's files and private names, unless its writer has itself ended the write. A collector that is refused its marker deletes nothing.

**Test.** `tests/faults/test_clones.py`
