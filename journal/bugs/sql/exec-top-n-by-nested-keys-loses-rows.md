# `ORDER BY revenue - cost, revenue LIMIT n` gave other rows than the first
Kind: wrong. State: fixed.

**Found by** an outside check of DataFusion's later fixes.

**Showed.** With default settings, where one sort key is a part of another, and the scan has the columns at other positions than the sort. A part that the keys repeat is enough for that, since it becomes a new first column. Tests with tiny splits missed it: their scans end before there is a threshold.

**Cause.** To push a top N's threshold into the scan, DataFusion 56.1 swaps each key in it for that key's form further down, from the leaves up. Once it has swapped the inner `revenue` it no longer knows `revenue - cost`, so `cost` keeps a position that is another column's.

**Fix.** The planner computes a top N's keys beneath it, so a threshold only ever names plain columns, as the filters of joins, `min` and `max` do. It still reaches the scan. A task pushes no filter on computed keys, should it ever be given one. See [the journal](../../fixes-in-our-libraries.md).

**Test.** `tests/test_top_n.py::test_one_key_may_be_a_part_of_another`
