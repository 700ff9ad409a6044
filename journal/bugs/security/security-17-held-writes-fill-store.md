# A user with no rights filled the store with writes that never started
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Ten requests of nonsense put 228 MiB there for an hour.

**Cause.** By Trino's protocol, any text that began like a write was kept before it was parsed, under no quota.

**Fix.** It is parsed and its right to write is checked first. What is kept counts against a sixteenth of `--user-ledger-bytes` on
each coordinator, until it is in the ledger or an hour has passed.

**Cost.** A write by Trino's protocol is parsed once more.

**Test.** `tests/test_bounds.py::test_writes_that_wait_for_their_start_need_the_right_and_take_only_a_share`
