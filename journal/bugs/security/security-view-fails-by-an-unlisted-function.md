# Whether a view failed still told a hidden row's values, by functions that were believed not to fail
Kind: hole. State: fixed.

**Showed.** [As before](security-view-fails-on-hidden-row.md), with a cast to `varchar(2)` or `uuid`, a column as the third argument of `lpad` and its like, a `sum` that overflows, or `ntile`.
The same scalar calls failed a query on rows that a join drops.

**Found by** an attacker with the source.

**Cause.** The barrier used the optimizer's guess at what may fail, which looked at one argument, trusted most casts, and ignored aggregates and windows.

**Fix.** It has a short list of what cannot fail (since [declared on each kernel](../../declared-failures.md)), and anything else seals the view. The optimizer's guess knows those calls too.

**Cost.** A reader's conditions prune nothing beneath a view that chooses its rows by anything that is not on [the list](../../../docs/access-rules.md#views).

**Test.** `tests/test_barrier.py::test_whatever_a_view_calls_its_failure_tells_of_no_hidden_row`
