# A `LIKE` on a huge, repeated text holds a worker's memory long after it was cancelled
Kind: hang. State: fixed.

**Found by** an attacker.

**Showed.** A `LIKE` on a text of 200 MB that a cross join repeats still held 400 MiB a minute after its cancel. A join on two rows of 8,000 expressions is a like suspect
in planning.

**Cause.** A step stops where it allocates or checks. Arrow's `LIKE` does neither for a whole batch, and here all its 8,192 views are that one text.

**Fix.** A pattern that scans its text is given to Arrow 64 MiB at a time. [Each loop that was found in our own code checks](security-more-loops-cannot-be-stopped.md), and sizes are limited for those known in DataFusion.
The suspect in planning has not been reproduced. Only planning and tasks in processes that can be killed would rule out every such loop.

**Test.** `tests/test_runaways.py::test_a_cancel_stops_a_like_on_one_huge_text_that_a_join_repeats`
