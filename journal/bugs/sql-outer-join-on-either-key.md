# An outer join or `EXISTS` on either of two keys tries every pair of rows if its condition may fail, and can run to the time limit
Kind: hang. State: open.

**Found by** a review of the documents.

**Showed.** A million rows are joined to themselves `ON t.a = u.a OR t.b = 2 * u.b`. The inner join fits a limit of 10 s of CPU time, and the left join does not.
An `IS NOT DISTINCT FROM` on a cast from text [is not hashed either](../../docs/limits.md#speed).

**Cause.** Such a condition has no single key, so it needs [a hash join for each alternative](../cliff-hunt.md).

**Fix.** In part: outer, semi, anti and mark joins now get that rewrite too. The rows without a partner are those that pass an anti join for each alternative.
It is left out for more than four alternatives, and for a condition that may fail, as arithmetic and casts from text may. A key is computed for every row,
so `v = w OR CAST(v AS integer) = k` would fail for a text that only ever meets its equal.

**Cost.** Each side is read once more for each further join, or is materialized. So a side of fewer than a thousand rows is still tried row by row.

**Workaround.** Compute the keys in a `WITH ... AS MATERIALIZED` first.

**Test.** `tests/known_issues/test_nested_loops.py::test_a_join_on_either_of_two_keys_is_hashed_like_the_inner_one`. For what is fixed: `tests/test_join_keys.py::test_any_join_on_either_of_several_keys_is_hashed`
