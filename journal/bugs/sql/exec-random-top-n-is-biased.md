# `ORDER BY random() LIMIT n` gave a biased sample
Kind: wrong. State: fixed.

**Found by** [reading DataFusion's later fixes](../../fixes-in-our-libraries.md).

**Showed.** Of 2,000 rows, 742 came from a part of the table that should have given about 180. In one task, the mean position of the rows was off by more than 5% of the table.

**Cause.** The key was drawn anew at each use: for the top N's threshold, for its heap, and for the final top N over those of the tasks. So a task with few rows gave as many as one with millions.

**Fix.** That of [nested keys](exec-top-n-by-nested-keys-loses-rows.md): keys are computed once, and travel with their rows.

**Test.** `tests/test_top_n.py::test_a_random_key_is_drawn_once_for_each_row`
