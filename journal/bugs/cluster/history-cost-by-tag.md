# The manual's query for the cost by tag dropped and doubled statements
Kind: wrong. State: fixed.

**Found by** an outside check of `e79e07d1`.

**Showed.** A statement without tags was left out, and one with two was counted twice.

**Cause.** It joined each row with its tags.

**Fix.** It groups by the set of tags.

**Test.** `tests/test_history.py::test_the_manuals_cost_by_tags_counts_each_statement_once`
