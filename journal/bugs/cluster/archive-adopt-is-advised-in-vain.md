# After a restore, queries whose archived results were missing told the operator to run `holdfast adopt` again
Kind: promise. State: fixed.

**Found by** a tester.

**Showed.** A backup of a running cluster copied `archive/results/` before `archive/runs/`. After `holdfast adopt`, the queries that were archived in between answered 503, with the advice to run it.

**Cause.** A lost run and lost results had one error, and `adopt` only gives up runs.

**Fix.** Lost results have a message of their own, which points to the listing. Their ids stay used.

**Test.** `tests/faults/test_archive.py::test_an_id_stays_used_and_listed_though_its_archived_result_is_lost`
