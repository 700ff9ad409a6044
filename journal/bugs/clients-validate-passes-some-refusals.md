# `EXPLAIN (TYPE VALIDATE)` passes a few statements that are then refused
Kind: promise. State: open.

**Found by** an independent test of the clients.

**Showed.** It calls these valid: a refused pattern in a call that also takes a lambda, a Hive `char(n)` column, `DROP SCHEMA` of a full schema,
and `SHOW CREATE VIEW` by a user who may not read all of the view.

**Cause.** It binds the statement and [tries each function's constants](clients/clients-validate-disagrees-with-running.md). These refusals come from later steps, which it leaves out.

**Fix.** In part: it now looks into lambdas, and refuses `EXPLAIN ANALYZE` of a write, `SHOW CREATE` of the wrong kind of relation, `ANALYZE` of a view and `USE` of a missing schema.
A call with a lambda is not tried, since planning runs no lambda. Whether a schema is empty is known only when the drop commits.

**Test.** `tests/known_issues/test_validation.py`. For what is fixed: `tests/clients/test_validate.py`
