# A Python cursor that was used again waited behind its own unread results
Kind: hang. State: fixed.

**Found by** an independent test of clients.

**Showed.** With `queries_at_once = 2`, the third `execute` after two `fetchone`s never returned.

**Cause.** `execute` forgot the last query, without the cancel that `close` makes.

**Fix.** Both cancel it.

**Test.** `tests/clients/test_patience.py::test_a_cursor_that_is_used_again_cancels_its_unread_query`.
