# Queries failed as ambiguous if a table had a column named like `phone#2` or `__partial_0`
Kind: promise. State: fixed.

**Found by** an independent test of plain use.

**Showed.** `SELECT upper("phone#1") AS "phone#1", "phone#2" FROM t` gave `INVALID_QUERY`, with a duplicate field. So did groupings by `__partial_0`, `__distinct` or `__grouping_id`.

**Cause.** Planning gives such names to its own columns, and DataFusion allows no name both with and without a qualifier.

**Fix.** Fresh names leave out those that the statement's tables have. A stored column with a name that a rewrite may use gets a fresh one above its scan (`sql/plan/ids.rs`).

**Test.** `tests/test_column_names.py`
