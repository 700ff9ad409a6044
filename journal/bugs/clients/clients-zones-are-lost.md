# The shell, JSON and Python lost the zones of values and of parameters
Kind: wrong. State: fixed.

**Found by** a tester of the clients.

**Showed.** `at_timezone(t, zone_column)` came out in UTC, with another date and hour. A Python parameter in `Europe/Paris` became `+02:00`, so `date_trunc('month', ?)` began March an hour early.

**Cause.** Of a timestamp with a zone of its own only the instant was kept. A parameter was written by `isoformat`, which has only the offset.

**Fix.** JSON and a cursor give each value in its zone. A parameter keeps its region, and a `time` in a region, which has no offset, is refused. An Arrow column has one zone, so there it is still UTC unless the caller asks for structs.

**Test.** `tests/clients/test_own_python.py::test_a_value_and_a_parameter_keep_their_zone`
