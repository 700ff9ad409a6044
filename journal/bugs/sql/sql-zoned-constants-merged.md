# Two constants of one instant in different zones were taken for one expression
Kind: wrong. State: fixed.

**Found by** a tester of SQL.

**Showed.** `SELECT max(TIMESTAMP '2024-01-02 05:00 Asia/Tokyo'), max(TIMESTAMP '2024-01-01 20:00 UTC')` gave Tokyo's date and zone in both columns.

**Cause.** DataFusion's equality of expressions overlooks a constant's zone.

**Fix.** Wherever we merge equal calls, the zones count (`ExactExpr`): in the binder, and in the rewrites of `DISTINCT`, of groupings beneath joins and of large windows.
DataFusion's elimination of common subexpressions passes over a plan that has such a pair.

**Test.** `tests/sql/time_zones.sql`
