# Beneath `try`, the excuses of the random calls were other answers than Trino's
Kind: wrong. State: fixed.

**Showed.** Where one engine fails and the other does not, `try` turns that into NULL against a value.

**Cause.** Each was taken for a harmless difference in errors.

**Fix.** `from_utf8` with a negative code point, `transform_keys` and `strpos` of the least integer follow Trino, and their excuses are
gone. Quotients and remainders of long decimals, and a date plus hours, follow it beneath `try`. A NULL bound of `width_bucket` is refused,
since Trino's answer changes with its other rows. `true` as `decimal(3,3)` is Trino's mistake, and is listed. `NULL LIKE` a bad escape still
fails, and is NULL beneath `try` in both.

**Test.** `tests/sql/casts.sql`, `tests/test_random_calls.py`
