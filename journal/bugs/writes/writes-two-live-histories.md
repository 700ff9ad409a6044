# A copy of a ledger that ran beside its original deleted the files that the original was committing
Kind: loss. State: fixed.

**Found by** the fixer of [its sibling](writes-restored-ledger-deletes-files.md).

**Showed.** The backup has a running write. The copy cancels it, or its catalog refuses it, while the original's commit is on its way. The original says
`complete`, and the table is unreadable.

**Cause.** The collector asked the table, which did not name the files yet. The commit had listed them just before they went.

**Fix.** Each now writes first and looks second, so one sees the other. A commit writes its manifest list, and then looks for its files and for a collector's marker.
The collector of a write that was not made puts a marker in its folder, and then looks for a list of another history. If the write was never prepared, that is any list.
Otherwise it is one that is named for another coordinator than the one which prepared it. Storage that refuses the marker is collected without one: it is probably full.
A marker is named for the files, and goes only after them. With random names, as a tester showed, a bucket that denied deletions gained one at each sweep.

What is left: [a copy of a write that was prepared already](writes-copy-of-a-committing-write.md).

**Cost.** A write that failed and left files costs one more look at its table, a listing of its `metadata`, and an empty object for a moment. On a disk a commit lists its
files twice. A manifest list's name has a coordinator's id. A retired log has a new field, `prepared_by`, which earlier releases ignore.

**Test.** `tests/faults/test_clones.py::test_a_copy_keeps_the_files_that_the_original_is_committing`, `::test_the_original_commits_no_file_that_a_copy_is_deleting`;
`tests/faults/test_warehouse.py::test_a_collector_that_may_not_delete_leaves_one_marker`
