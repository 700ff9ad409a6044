# Several scans of many files at once end a coordinator
Kind: crash. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Sixteen queries of 40 days each, on an Iceberg table with 10,959 files a day, took a coordinator past 8 GiB. Each was within the
limit of 500,000 files. Clients then send them to the next coordinator.

**Cause.** `coordinator/planning.rs` counts plans, and not their bytes. `formats/iceberg/snapshot.rs` bounds the files of one scan only, and
a coordinator has no `--memory`.

**Fix.** All submissions of a coordinator share `--planning-memory`, 4 GiB by default. Beyond it a large one gets 429, and one that needs
all of it alone `QUERY_TOO_COMPLEX`. A statement within 16 MiB is never refused for others. Nor is the oldest large one: at first all of a crowd could be.

That was not enough. Manifests are decoded, and splits made, on other threads, where the submission's scope did not count them. They are now
charged to it (`interrupt/charge.rs`, `catalog/off_thread.rs`). What is accepted then counts as [a live query](../security/security-18-texts-of-live-queries.md).
The sixteen queries now peak at 4.4 GiB.

**Cost.** A new setting.

**Test.** `tests/test_coordinator_memory.py::test_the_files_of_all_plans_together_fit_a_coordinator`,
`::test_a_scan_of_as_many_files_as_are_allowed_is_accepted_and_taken_over`,
`crates/coordinator/src/being_planned.rs::of_a_crowd_that_outgrows_the_memory_the_oldest_goes_on`
