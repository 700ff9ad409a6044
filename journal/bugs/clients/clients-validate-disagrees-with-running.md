# `EXPLAIN (TYPE VALIDATE)` refuses some statements that run, and passes some that are refused
Kind: promise. State: fixed.

**Found by** an independent test of clients.

**Showed.** It refuses `EXECUTE IMMEDIATE`, `SET SESSION` and `DESCRIBE`, and passes a constant pattern that no task takes.

**Cause.** Only `EXECUTE name` is resolved beneath `EXPLAIN`. A function's constant arguments are first looked at in a task.

**Fix.** Any statement is resolved beneath `EXPLAIN` as it is alone. Each function of texts is called once with its constants and empty texts (`statement/validate.rs`), except in a query with a barrier.

**Test.** `tests/clients/test_validate.py`
