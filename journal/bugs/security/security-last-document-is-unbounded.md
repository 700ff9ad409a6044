# One user's requests for a Trino query's last document stopped a coordinator for everybody
Kind: hang. State: fixed.

**Found by** an attacker.

**Showed.** With 200 columns of 1,000 fields, each took 300 MB and half a second on a thread of the runtime.

**Cause.** Unlike a page, it was made in place, outside the budget and the turns for JSON. Nothing bounded the description of a result's columns.

**Fix.** It is made as a page is. The names and types of a result's columns may take 2 MiB as JSON. And no page with a nested column is made in place,
since 8 KB of nested NULLs are 100 MB as JSON.

**Test.** `tests/test_bounds.py::test_the_description_of_a_results_columns_is_bounded_wherever_it_is_made`,
`crates/coordinator/src/http/pages.rs::no_nested_value_is_encoded_in_place`
