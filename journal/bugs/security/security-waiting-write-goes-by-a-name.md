# A service could read and start a waiting write that its user had sent as an admin
Kind: hole. State: fixed.

**Found by** an independent test with services that misbehave.

**Showed.** With the first link of a write by Trino's protocol, it got the SQL, a hint at a denied column, and the start. The audit log did not name it.

**Cause.** A statement that was no query yet was guarded by its user's name alone.

**Fix.** It takes as many rights as a query does, and only the principal that sent it can start it. If a cancel makes a query of it, that has the rights that it was sent with.

**Test.** `tests/test_identity.py::test_a_service_can_neither_read_nor_start_a_write_that_its_user_has_sent`
