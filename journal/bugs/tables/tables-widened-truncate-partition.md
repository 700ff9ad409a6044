# After `integer` was widened to `bigint`, conditions missed the least integers in a `truncate` partition
Kind: wrong. State: fixed.

**Found by** an independent test of writes.

**Showed.** `DELETE` left -2147483648, and `MERGE` inserted its key again.

**Cause.** Its truncation wraps round to 2147483646. That was noticed only by an overflow, which a `bigint` does not have.

**Fix.** A partition or a manifest that reaches within one width of either type's greatest value has no lower bound.

**Test.** `tests/test_transitions.py::test_the_least_integer_is_found_after_its_truncated_column_is_widened`
