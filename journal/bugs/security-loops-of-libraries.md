# A statement built to do harm can hold a worker's memory, or a planning thread, long after it was cancelled
Kind: hang. State: open.

**Found by** an attacker.

**Showed.** A `LIKE` on a text of 200 MB that a cross join repeats still held 400 MiB a minute after its cancel. A join on two rows of 8,000 expressions is a like suspect
in planning.

**Cause.** A step stops where it allocates or checks. Arrow's `LIKE` does neither for a whole batch, and here all its 8,192 views are that one text.

**Fix.** [Each loop that was found in our own code checks](security-more-loops-cannot-be-stopped.md), and sizes are limited for those known in DataFusion. For this one,
Arrow would have to be given a few rows at a time; that was not tried. The class ends only with planning and tasks in processes that can be killed. Such a step gets
almost no CPU on a worker.

**Workaround.** Restart the node.

**Test.** `tests/known_issues/test_sql.py::test_a_cancel_stops_a_like_on_one_huge_text_that_a_join_repeats`
