# Through REST an `INSERT` was `complete` without its rows, if its table kept swapping names with another
Kind: loss. State: fixed.

**Found by** a tester of writes.

**Showed.** Its commit was lost, and another engine swapped the names of two tables during each pass of the search. The table was taken for dropped, which
[counts as made](../writes-outcome-cannot-be-told.md). If it was seen under both names instead, the statement ended with `COMMIT_UNKNOWN` at once.

**Cause.** A pass lists names and then loads each. After a swap in between, both names show the same table.

**Fix.** Names that show one UUID are each loaded three times more. Unless they stay the same, as two registrations do, the pass does not count. After four passes without two that count, the commit
is tried again later. The protocol has no way to see all tables at one moment, so a swap between every two of those loads would still mislead it.
Sibling: a table that had moved below the eight levels of namespaces that were searched passed for dropped too. Every level is now searched.

**Cost.** Six more loads in each pass for a table that is registered twice.

**Test.** `tests/faults/test_rest_commits.py::test_a_search_is_not_misled_by_two_tables_that_swap_their_names`, `::test_a_table_that_moves_to_a_deep_namespace_is_not_taken_for_dropped`
