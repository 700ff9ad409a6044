# Through REST an `INSERT` whose table had gone took minutes to end while other tables kept moving
Kind: promise. State: fixed.

**Found by** the recorded check.

**Showed.** Three took 46 to 91 s in its sieges, which allow 30.

**Cause.** The search for the table loaded all of a namespace again whenever one table had moved, by which time another had. [Looking for second registrations](writes-registered-copy.md) made such searches more common.

**Fix.** Within a pass, only the names that are new are loaded after a move. It still takes three passes to call a table gone.

**Test.** `tests/faults/test_rest_commits.py::test_a_search_for_a_table_ends_though_others_keep_moving`
