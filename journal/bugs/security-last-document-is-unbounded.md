# One user's requests for a Trino query's last document stopped a coordinator for everybody
Kind: hang. State: fixed.

**Found by** an attacker.

**Showed.** With 200 columns of 1,000 fields, each took 300 MB and half a second on a thread of the runtime.

**Cause.** Unlike a page, it was made in place, outside the budget and the turns for JSON. Nothing bounded the description of a result's columns.

**Fix.** It is made as a page is. The names and types of a result's columns may take 2 MiB.

**Test.** `tests/test_bounds.py::test_the_description_of_a_results_columns_is_bounded_wherever_it_is_made`
