# A statement at which its REST catalog failed every time never ended
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Replacing a view of Spark's: Apache's server says 500, since a dialect would be lost.

**Cause.** Any 5xx was a reason to try again, for ever.

**Fix.** That replacement is refused at planning. Any other statement to which the catalog itself still answers 500 after `--stall-seconds` is shut out and
fails, or ends with `COMMIT_UNKNOWN` if it cannot be shut out. It still waits if the catalog fails at the fence too.

**Test.** `tests/faults/test_rest_commits.py::test_another_engines_view_is_not_replaced`,
`tests/faults/test_rest_commits.py::test_a_statement_ends_though_its_catalog_fails_at_it_every_time`
