# The manifest list of an append without totals lost rows in silence when it was cut between two blocks
Kind: loss. State: fixed.

**Found by** a review of the fixed entries.

**Showed.** The table was read without the manifests that were cut off, and an `INSERT` carried the loss on.

**Cause.** A list was held only against [its snapshot's totals](../writes/writes-21-insert-buries-a-damaged-list.md), which are optional.

**Fix.** An append has at least the files of its parent's list, and those that it says it has added, less any that it says it has removed: Java drops delete files that no longer apply.
That stands in for a total that it lacks, in scans, commits and the collector. A parent whose list is gone, damaged, denied or out of reach counts as empty: at first the last refused a valid table, as a tester showed. [Other snapshots](tables-cut-list-without-totals.md) have nothing to tell by.

**Cost.** One more list is read for an append that lacks a total. A snapshot that is called an append, has no totals, and removes files without saying so is refused, unless Java wrote its list.

**Test.** `tests/test_writes.py::test_the_list_of_an_append_without_totals_is_held_against_its_parents`, `::test_an_append_without_totals_does_not_need_its_parents_list`
