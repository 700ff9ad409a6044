# A `PREPARE` with over about 10,000 parameters breaks the connection of Trino's clients
Kind: promise. State: fixed.

**Found by** an independent test of clients.

**Showed.** Python fails at 12,000 parameters, and JDBC at 45,000.

**Cause.** The statement goes back in a header, which is only URL-encoded. Trino compresses it.

**Fix.** One of over 48 KiB is compressed (`trino/prepared.rs`).

**Test.** `tests/clients/test_python.py::test_a_statement_too_long_for_a_header_is_prepared`
