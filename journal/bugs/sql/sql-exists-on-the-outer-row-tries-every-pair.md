# An `EXISTS` that was correlated only by a test of its outer row tried every pair, if its own condition could fail
Kind: hang. State: fixed.

**Found by** an independent test of plain use. No release had it.

**Showed.** `EXISTS (SELECT 1 FROM v WHERE u.x > 49 AND v.x * 2 > 150)` took 6 s of CPU on 100,000 rows a side, where `8a86cb85` took 3 ms.

**Cause.** A condition's failure is put off until the join, which then reads the subquery's rows, and has no key.

**Fix.** The rows are first grouped by the columns that this check reads. Those are the same in all sound rows.

**Test.** `tests/test_join_keys.py::test_an_exists_that_only_tests_its_outer_row_tries_no_pairs`; `tests/sql/guards.sql`
