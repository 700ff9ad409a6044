# A copy of a ledger that runs beside its original could still delete the files of a write that both were committing
Kind: loss. State: fixed.

**Found by** the fixer of [its sibling](writes-two-live-histories.md).

**Showed.** The copy has the write as prepared. The REST catalog refuses its rows to the copy alone, so that fails it. The original tries again, and the copy's collector
comes between that try's look at its files and its arrival. The table is unreadable.

By reading, there are two more ways, for a write that was only running at the backup. Storage may refuse the copy its marker, and yet take the original's commit. And through REST both histories of a `CREATE TABLE` have the
same private names. If the copy is refused before the table has its name, or after it has lost that, it may purge the original's, or the files that they share. A table that is not purged would keep its garbage for good.

**Cause.** To the copy, the original's manifest list looks like one that a dead owner of its own has left.

**Fix.** Tried: the sibling's marker, which tells the histories apart only if they parted before the write was prepared. From then on both have the same files, token and first owner,
and only the ledger fences an owner. Keeping the files beside any such list would keep the garbage of every refused commit that was taken over. A warehouse's receipt
shuts out both histories, so there it takes a copy that gives up without one.

A copy now starts only after [`holdfast adopt`](../../adopt.md), which lists the writes that have not ended. The copy never runs, commits, tidies or collects those.

**Test.** `tests/faults/test_adopt.py::test_a_copy_leaves_alone_a_write_that_the_original_is_committing`
