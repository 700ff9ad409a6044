# A reader's condition took a view's computed key of grouping sets down to the hidden rows
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** A view had `GROUP BY ROLLUP (dept), salary, k`, and `k` could not be computed for one hidden row. Whether `WHERE salary <= n AND k IS NOT NULL` failed gave
that row's salary in 20 queries.

**Cause.** `barrier.rs` counted a list of grouping sets as one key, and took the others for results of aggregates. And `last_day_of_month`, and `contains` of a network,
were listed as never failing, so they also failed plain queries for rows that a join drops.

**Fix.** Each key of the sets is traced to its source. The two functions count as risky.

**Test.** `tests/test_barrier.py::test_a_comparison_takes_no_key_of_a_grouping_set_down_to_a_hidden_row`, `::test_a_condition_does_not_fail_on_a_row_that_a_join_drops`
