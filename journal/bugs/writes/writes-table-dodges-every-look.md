# Through REST an `INSERT` whose request is lost is `complete` without its rows, if its table swaps names with another before every look
Kind: loss. State: fixed.

**Found by** the fixer of [its sibling](writes-swap-hides-a-table.md).

**Showed.** It takes a swap that is timed to each of some twenty loads.

**Cause.** The table then seems to be dropped, which [counts as made](../writes-outcome-cannot-be-told.md), beside another that is registered twice.

**First attempt.** Tried: the sibling's further loads, which catch swaps that are not so timed. The protocol cannot show all tables at one moment, so any number of loads can be
dodged.

**Fix.** A table that is not found proves nothing, so the write ends with `COMMIT_UNKNOWN`. See [the redesign](../../rest-commit.md).

**Test.** `tests/faults/test_unknown_commits.py::test_an_insert_whose_table_is_swapped_away_before_every_look_is_not_complete_without_its_rows`
