# Planning panicked on a lambda that gives a boolean key of an outer join
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `any_match(a, x -> b.q)` above a left join failed with `PLANNING_FAILED`.

**Cause.** The optimizer tries a condition on a NULL without a type. The lambda gave that back, and the kernel read it as a boolean.

**Fix.** The type of every lambda's result is checked where it is applied. A closure also kept the body that it had compiled for that NULL,
and now compiles again for other types.

**Test.** `tests/sql/lambdas.sql`
