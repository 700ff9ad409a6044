# `map_agg` and `multimap_agg` ignored their `ORDER BY`, and that of a large window
Kind: wrong. State: fixed. Also: exec-08

**Found by** an outside check of `6e38e5b`.

**Showed.** The arrays of `multimap_agg(k, v ORDER BY t)` were in the order of arrival, and `map_agg` kept any value.

**Cause.** They were marked as blind to order, so the binder dropped the keys, and a large window became a `GROUP BY`.

**Fix.** `Aggregate::sorting_rows` keeps a group's rows and sorts them first, by the path that `DISTINCT` takes. `map_union` does so too.
Trino was asked about the others: `arbitrary`, `min_by`, `max_by` and `reduce_agg` ignore an order there. The judge of answers had let this
pass as luck. It now excuses the order of an array only where none was asked for, and chance only where Trino's own answer changes.

**Cost.** With an order, these hold all rows of a group. Over an ordered window they are not spread.

**Test.** `tests/sql/aggregates.sql`, `tests/test_large_windows.py::test_a_map_is_filled_in_the_order_of_its_window`, `tests/test_judge.py`
