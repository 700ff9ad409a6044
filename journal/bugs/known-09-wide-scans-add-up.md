# Several scans of many files at once end a coordinator
Kind: crash. State: open.

**Showed.** Sixteen queries of 40 days each, on an Iceberg table with 10,959 files a day, took a coordinator past 8 GiB. Each was within the
limit of 500,000 files. Clients then send them to the next coordinator.

**Cause.** `coordinator/planning.rs` counts plans, and not their bytes. `catalog/iceberg/snapshot.rs` bounds the files of one scan only, and
a coordinator has no `--memory`.

**Fix.** Not tried yet. One budget of files for all plans; beyond it, queue or answer 429. The limit for one scan stays. The test is scaled
down to a machine of 1 GiB, so it must be given that budget.

**Test.** `tests/known_issues/test_known.py::test_the_files_of_all_plans_together_fit_a_coordinator`
