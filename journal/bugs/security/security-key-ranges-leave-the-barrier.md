# The reader's own error gave the greatest key among a view's hidden rows
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** Joined to the view, `1 / (id - n)` on the reader's table failed only if `n` was within the bounds of the view's table.

**Cause.** A co-located join cuts each side to the other's bounds, and found those through the barrier.

**Fix.** No join or grouping is co-located through a barrier.

**Cost.** Such a one takes a shuffle or a broadcast.

**Test.** `tests/test_barrier.py::test_the_bounds_of_hidden_keys_do_not_decide_whether_the_reader_fails`
