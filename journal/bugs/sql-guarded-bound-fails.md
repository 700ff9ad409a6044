# The bound of a range that joins fails for a row that a comparison to its left drops
Kind: promise. State: open.

**Showed.** `a JOIN b ON a.n > b.id AND 10 / a.n < b.k` fails with `DIVISION_BY_ZERO`, though no `id` is negative. A guard on `a` alone works.

**Cause.** `sql/optimize/band_bounds.rs` computes a bound once for each row, before any pair is made, since a band join needs columns.

**Fix.** To leave such a bound in the condition would make a nested loop of `t BETWEEN s - 5 AND s + 5`. What to try: a row whose bound
fails gets no bound, so that the band join pairs it with every row, and the comparison is checked again on the pairs.

**Test.** `tests/known_issues/test_exec.py::test_a_comparison_of_both_sides_guards_the_bound_of_a_range`
