# The Python client cut the nanoseconds off a parameter
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `ts = ?` missed the row that the value came from.

**Cause.** `literal` wrote six digits.

**Fix.** It writes nine where there are nanoseconds. Siblings on the way in, now refused: a `Timedelta` with nanoseconds,
NumPy's `timedelta64`, which passed for an integer, and a `Fraction` that no double holds. On the way out: a cursor cut the
nanoseconds off a `time`, and now raises `DataError`; `to_pandas` rounded integers beyond 2⁵³ in a column with a NULL, and
now makes objects of them.

**Test.** `tests/clients/test_own_python.py::test_a_timestamp_keeps_its_nanoseconds`, `test_pandas_is_not_let_round_integers`
and `test_errors_are_of_their_kind`
