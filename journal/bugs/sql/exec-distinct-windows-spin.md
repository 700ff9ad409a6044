# Four `count(DISTINCT) OVER` in one query spun for ever, even over ten rows
Kind: hang. State: fixed.

**Found by** a tester of answers. Two earlier fixes caused it together.

**Showed.** Four such calls with windows of their own, or eight with one, took a whole core and never ended.

**Cause.** A task's turn is eight steps. Each such window, and each call, wraps its input in a leaf, and DataFusion's leaf takes a step before it asks its stream.
With eight above each other nothing beneath was ever asked.

**Fix.** The leaf is our own, and counts a step after each batch. That also serves a join's side that does not fit, and the sample for a sort.

**Test.** `tests/test_large_windows.py::test_many_distinct_calls_do_not_use_up_a_tasks_turn`
