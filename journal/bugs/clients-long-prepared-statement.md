# A `PREPARE` with over about 10,000 parameters breaks the connection of Trino's clients
Kind: promise. State: open.

**Found by** an independent test of clients.

**Showed.** Python fails at 12,000 parameters, and JDBC at 45,000.

**Cause.** The statement goes back in a header, which is only URL-encoded. Trino compresses it.

**Fix.** Not tried yet.

**Workaround.** Use `EXECUTE IMMEDIATE`, as Python's client does by default.

**Test.** `tests/known_issues/test_submissions.py::test_a_long_statement_is_prepared`.
