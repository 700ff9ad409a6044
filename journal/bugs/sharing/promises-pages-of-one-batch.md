# With pages of one row and long names, a result wrote gigabytes past its limits
Kind: promise. State: fixed.

**Found by** an attacker.

**Showed.** With either limit on a result at 50 MB, the store had 2 GB after 3 s.

**Cause.** Each page has the schema, and a task looked at its allowance only after a whole batch.

**Fix.** It looks after each page's worth of rows.

**Test.** `tests/test_limits.py::test_a_result_pauses_within_a_batch_whose_pages_are_far_larger_than_its_rows`
