# A new Python connection gave up on a paused coordinator, despite `retry_seconds`
Kind: promise. State: fixed.

**Found by** an independent test of clients.

**Showed.** Its first `INSERT` raised after 24 s, and was then made.

**Cause.** An address that had never answered was taken for a mistyped one, even if it had taken the request.

**Fix.** A request that was taken and timed out earns the full wait.

**Test.** `tests/clients/test_patience.py::test_a_new_connection_waits_for_a_paused_coordinator`.
