# `to_date` took another century than in Trino, and `to_timestamp` had six digits
Kind: wrong. State: fixed.

**Showed.** `to_date('31/12/99', 'dd/mm/yy')` was in 1999, and in Trino it is in 2099. `to_timestamp(text, format)` as text had three zeros too many.

**Found by** reading which plugins Trino ships with. The tests' Trino lacked `teradata-functions`, so these functions passed for extensions, and nothing compared them.

**Fix.** The tests' Trino has the plugin. `yy` is a year from 2000, and the result is a `timestamp(3)`. A constant format of `strftime`, which Trino lacks
and which can hold microseconds, keeps `timestamp(6)`.

**Test.** `tests/sql/datetime_functions.sql`, `tests/test_random_calls.py`
