# `EXPLAIN (TYPE VALIDATE)` passes a few statements that are then refused
Kind: promise. State: open.

**Found by** an independent test of the clients.

**Showed.** It calls these valid: a refused pattern in or beside a lambda, `EXPLAIN ANALYZE` of a write, `SHOW CREATE VIEW` of a table, a Hive `char(n)` column,
`USE` of a missing schema, and `DROP SCHEMA` of a full one.

**Cause.** It binds the statement and [tries each function's constants](clients-validate-disagrees-with-running.md), but not within lambdas. The other refusals come from later steps, which it leaves out.

**Fix.** Not tried.

**Test.** `tests/known_issues/test_validation.py`
