# A condition failed on a dropped row in a join without keys, in an outer join's `ON`, or by an overflow
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `ON a.v = 'x' OR CAST(a.v AS integer) > b.k` failed on `'x'`. So did `a.n * 4 > 5` and a cast in the `ON` of a `LEFT JOIN`, for
rows without a partner.

**Cause.** The first is [exec-12](exec-12-select-list-is-computed-before-its-filter.md). Arithmetic did not count as risky, and only the
`ON` of inner joins was [checked twice](../../risky-conditions.md).

**Fix.** Arithmetic that can overflow is risky. A risky condition on one side in any other join's `ON` gets both checks: the early one moves
down, and the late one is hidden from the rule that would move it.

**Cost.** A condition with whole-number arithmetic on a joined table is computed twice.

**Test.** `tests/sql/guards.sql`
