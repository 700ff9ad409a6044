# `IN` or `EXISTS` tried every pair of equal keys if the planner expected few repeats, and the query was one task or the key a float
Kind: hang. State: fixed.

**Found by** the fixer of [its sibling](exec-semi-join-tries-every-pair.md).

**Showed.** 300,000 rows `IN` a million, with a computed key of three values, gave no answer in 25 s.

**Cause.** DataFusion's join ran these, and never stops at the first match. With a further condition, such as `b.n <> a.n`, ours hardly did either.

**Fix.** Our table takes keys of every type: floats as their bits, so that NaNs which cannot match do not share a chain, and bytes and nested values by hash.
In a query of one task it takes a semi, anti or mark join once the build side is in memory, so each round of a recursion decides anew. To take them all
would lose DataFusion's dynamic filter, which prunes the other side's scan. So theirs stays if it has such a filter and no key has over 16 rows.

Where the probing rows are tested, each tries 1 pair, then 8, then 64, until it has a match. Where the table's rows are, the walk skips those that have
one, with path compression. Both hold with any condition, and replace the comparison with a chain's first row.

**Cost.** Where DataFusion's join stays, our table was built only to count repeats. That was not timed. A row that no partner satisfies still tries them all.

**Test.** `tests/test_join_keys.py`, from `test_a_key_that_repeats_unexpectedly_is_not_paired_with_all_its_equals` on
