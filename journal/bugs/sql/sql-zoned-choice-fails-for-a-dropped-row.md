# A `CASE` of times in several zones failed for a row that a sorted `LIMIT` drops
Kind: promise. State: fixed.

**Found by** an independent test, which tried items of many types.

**Showed.** `SELECT if(1 / k > 0, tokyo, paris) ... ORDER BY k DESC LIMIT 1` gave `DIVISION_BY_ZERO` for a `k` of 0.

**Cause.** An item [carries its failure](../../risky-conditions.md#items-of-a-select-list) only if its type is known. The layout of a time that carries its zone was taken for a row's, which it does not match.

**Fix.** That layout is recognized too, though not yet within an array, a map or a row.

**Test.** `tests/sql/guards.sql`
