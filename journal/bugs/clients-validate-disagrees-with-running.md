# `EXPLAIN (TYPE VALIDATE)` refuses some statements that run, and passes some that are refused
Kind: promise. State: open.

**Found by** an independent test of clients.

**Showed.** It refuses `EXECUTE IMMEDIATE`, `SET SESSION` and `DESCRIBE`, and passes a constant pattern that no task takes.

**Cause.** Only `EXECUTE name` is resolved beneath `EXPLAIN`. A function's constant arguments are first looked at in a task.

**Fix.** Not tried yet.

**Test.** `tests/known_issues/test_refused_queries.py::test_a_statement_is_valid_if_it_is_taken`.
