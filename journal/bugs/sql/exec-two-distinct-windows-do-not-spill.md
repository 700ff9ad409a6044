# Two `count(DISTINCT) OVER ()` in one query failed for memory
Kind: promise. State: fixed.

**Found by** a tester of the fix of exec-07.

**Showed.** One such call spilled, and so did the two plain aggregates.

**Cause.** The windows became a grouping only after the rewrite that splits a grouping by its distinct values.

**Fix.** That rewrite comes last.

**Test.** `tests/test_memory.py`, the window "two counts of distinct values"
