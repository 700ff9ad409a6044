# `status IN (SELECT status FROM events)` tried every pair of equal rows, and so did not end
Kind: hang. State: fixed.

**Found by** a tester of answers.

**Showed.** 300,000 orders, a million events and five values of a text. `NOT EXISTS` too, and in a query of one task any type of key.

**Cause.** Our join stopped at the first match only for keys that need no comparison. DataFusion's never does.

**Fix.** Ours compares each row with the first of its chain, and then knows as much. For DataFusion's, a subquery that is expected to have each key a hundred
times is grouped first (`optimize/repeated_keys.rs`). [Keys that repeat unexpectedly](exec-semi-join-of-unexpected-repeats.md) were mended later.

**Test.** `tests/test_subqueries.py::test_a_repeated_key_is_not_paired_with_all_its_equals`
