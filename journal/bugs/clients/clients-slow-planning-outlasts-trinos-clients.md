# Trino's clients timed out while a statement was planned, and its write was made afterwards
Kind: outcome. State: fixed.

**Found by** an independent test of clients.

**Showed.** If a source took over 90 s to list, Python's client raised, and the `INSERT` was then made. A read of a table that took over 30 s never succeeded, and ran three times.

**Cause.** The `POST` of a read, and the first link of a write, were answered only once planning was over.

**Fix.** Both answer within 26 s, with a link to wait at, and the planning goes on. Such a read is then kept in the store as a write is, so that any coordinator can answer the link. It also keeps its id. At first a read that had been quick before got another, and so ran twice, as an independent test of the fix found.

**Test.** `tests/clients/test_patience.py::test_trinos_client_outlasts_a_slow_listing`.
