# `(a, b) IN` a long list tries every pair for every row, and can run to the time limit
Kind: hang. State: fixed.

**Found by** an independent test of long runs and scarce resources.

**Showed.** 5,000 pairs over 200,000 rows took 11 to 15 s of CPU, and 0.02 s after `VALUES`.

**Cause.** `in_list` hashes only flat types.

**Fix.** A long list of constant rows or arrays is hashed (`functions/ops/in_list.rs`). A value with a NULL or a NaN in it is still compared with each item.

**Test.** `tests/test_subqueries.py::test_a_list_of_pairs_costs_about_what_it_does_after_values`, and `tests/sql/comparisons.sql`
