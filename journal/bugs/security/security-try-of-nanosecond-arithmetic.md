# Whether a view failed told a hidden row's values, by `try` of arithmetic on nanoseconds
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** The view added 30 days to pandas' greatest time, in a row that it left out. Twenty queries gave that row's salary.

**Cause.** [The same](security-view-fails-on-hidden-row.md) had been mended for casts only: `try` does not catch a limit of ours.

**Fix.** A sum or a difference that gives nanoseconds counts as one that may fail.

**Test.** `tests/test_barrier.py::test_whatever_a_view_calls_its_failure_tells_of_no_hidden_row`
