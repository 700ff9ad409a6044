# An outer join or `EXISTS` on either of two keys tries every pair of rows, and can run to the time limit
Kind: hang. State: open.

**Found by** a review of the documents.

**Showed.** A million rows are joined to themselves `ON t.a = u.a OR t.b = u.b`. The inner join fits a limit of 10 s of CPU time, and the left join does not.
An `IS NOT DISTINCT FROM` on a cast from text [is not hashed either](../../docs/limits.md#speed).

**Cause.** Such a condition has no single key. Only an inner join is rewritten as [a hash join for each alternative](../cliff-hunt.md).

**Fix.** Not tried. The same rewrite needs a way to find the rows that no alternative has matched.

**Workaround.** Write the inner join, and add the unmatched rows with one `NOT EXISTS` for each key.

**Test.** `tests/known_issues/test_nested_loops.py::test_a_join_on_either_of_two_keys_is_hashed_like_the_inner_one`
