# `(a, b) IN` a long list tries every pair for every row, and can run to the time limit
Kind: hang. State: open.

**Found by** an independent test of long runs and scarce resources.

**Showed.** 5,000 pairs over 200,000 rows took 11 to 15 s of CPU, and 0.02 s after `VALUES`.

**Cause.** `in_list` hashes only flat types.

**Fix.** Not tried yet. It costs only time.

**Workaround.** Write `IN (VALUES ...)`.

**Test.** `tests/known_issues/test_refused_queries.py::test_a_list_of_pairs_costs_about_what_it_does_after_values`.
