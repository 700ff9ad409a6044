# Through REST, a second registration of a table was taken for it, so a committed `INSERT` failed and its files were deleted
Kind: loss. State: fixed.

**Found by** a tester of operations.

**Showed.** The commit's answer was lost, and the table was renamed. The `INSERT` said that nothing was written, the copy got a snapshot without rows, and the table became unreadable.

**Cause.** A table that is registered again keeps its UUID, and the search took the first that had it.

**Fix.** For a commit that may have been made, and for the collector, only a table with the write's receipt ends the search. One without counts if it is the only one. Of several, none
does: the files stay, and a write that is in doubt ends with `COMMIT_UNKNOWN`.

**Cost.** Such a search reads all of the catalog if the renamed table lacks the write, as it did for a dropped one.

**Test.** `tests/faults/test_rest_commits.py::test_a_second_registration_of_a_table_is_not_taken_for_it`;
`tests/faults/test_restored_writes.py::test_the_collector_asks_no_second_registration_of_a_table`
