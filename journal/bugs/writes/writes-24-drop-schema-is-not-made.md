# Through REST `DROP SCHEMA` was `complete`, and the schema lived on
Kind: outcome. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A `CREATE TABLE AS` was running in it, or it had a nested namespace.

**Cause.** Apache's server makes up a namespace for a table that is created without one, and drops one that has children.

**Fix.** A `CREATE` looks at its schema before it makes its private table, and again before it publishes that. A namespace that was made up has no
properties, so a schema without any is first given one, where that is allowed. `DROP SCHEMA` lists the children.

**Cost.** One more look for a `CREATE`, and the property `holdfast.token` on a schema that had none.

**Test.** `tests/faults/test_rest_commits.py::test_nothing_is_created_in_a_schema_that_has_been_dropped`,
`tests/faults/test_rest_commits.py::test_a_schema_with_another_in_it_is_not_empty`
