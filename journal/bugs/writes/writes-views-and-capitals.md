# Through REST no query found a view whose namespace or name had a capital
Kind: outcome. State: fixed.

**Found by** a tester of the connectors.

**Showed.** In another engine's namespace `Sales`, `CREATE VIEW sales.v` was `complete`, and the view was neither listed nor found. `DROP VIEW IF EXISTS orders` was `complete`, and left `Orders`.

**Cause.** [Other capitals](writes-19-names-that-differ-in-case.md) were tried for tables alone.

**Fix.** Queries and writes look among a schema's tables and views together, and a listing of views spells its schema as one of tables does.
A tester showed that a table `Both` then passed for absent beside a view `BOTH`. There the table is meant, as before.

**Cost.** A name that is not there costs a listing of its schema's views too. To list a schema without views costs a second listing of its tables.

**Test.** `tests/faults/test_rest_commits.py::test_capitals_do_not_count_for_a_view`, and the next there
