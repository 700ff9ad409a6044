# An admin could not explain a user's view over a view with columns hidden from that user
Kind: promise. State: fixed.

**Found by** an attacker.

**Showed.** `EXPLAIN` was denied, and errors were concealed. Nothing leaked.

**Cause.** The inner view was a barrier by the rights of the outer one's owner, whoever asked.

**Fix.** It is one only if the query's user may not see all of it either.

**Test.** `tests/test_barrier.py::test_an_admin_may_explain_a_view_over_one_with_columns_that_its_owner_may_not_see`
