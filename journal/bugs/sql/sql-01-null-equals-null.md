# `a.v = b.v` held for two NULLs above a join on equal NULLs
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `WHERE v = (SELECT max(v) FROM b WHERE b.k >= a.k)` kept rows in which both sides are NULL. So did `=` above `IS NOT DISTINCT
FROM` or a `LATERAL` with `LIMIT`.

**Cause.** A join has one meaning of NULL for all its keys. DataFusion's `ExtractEquijoinPredicate` added the keys of `=` to a join whose
NULLs are equal, and dropped the `=`.

**Fix.** `patches/join_keys.rs`: for such a join, of any kind, the key is still added, but its `=` stays in the filter. The other rules that
touch keys were read: `EliminateCrossJoin`, `EliminateJoin`, the inference of `PushDownFilter`, our join graph, eager aggregation,
`alternative_keys` and the domain of a subquery all keep the meaning of NULL. The random queries now put `=` above such joins and
subqueries, and find this on the old build.

**Cost.** Such a join compares those keys twice.

**Test.** `tests/sql/joins.sql`, `tests/test_subqueries.py::test_any_correlation_gives_what_running_it_for_each_row_gives`
