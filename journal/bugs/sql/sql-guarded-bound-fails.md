# The bound of a range that joins fails for a row that a comparison to its left drops
Kind: promise. State: fixed.

**Showed.** `a JOIN b ON a.n > b.id AND 10 / a.n < b.k` fails with `DIVISION_BY_ZERO`, though no `id` is negative. A guard on `a` alone works.

**Cause.** `sql/optimize/band_bounds.rs` computed a bound once for each row, before any pair is made, since a band join needs columns.

**Fix.** A row whose bound fails gets a flag. The band join pairs it with every row, and the comparison is checked again on those pairs.
Sibling: no comparison of two tables was [checked twice](../../risky-conditions.md), so it could fail for a row that a third table drops. Now only an equality is exempt.

**Cost.** A bound that may fail is computed twice for each row. In an inner join, its comparison is also computed for each row that the joins give.

**Test.** `tests/test_band_joins.py::test_a_comparison_of_both_sides_guards_the_bound_of_a_range`;
`tests/test_band_joins.py::test_a_value_that_fails_does_so_only_for_a_pair_that_is_kept_otherwise`; `tests/sql/guards.sql`
