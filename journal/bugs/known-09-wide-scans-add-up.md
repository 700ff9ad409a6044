# Several scans of many files at once end a coordinator
Kind: crash. State: open.

**Showed.** Sixteen queries of 40 days each, on an Iceberg table with 10,959 files a day, took a coordinator past 8 GiB. Each was within the
limit of 500,000 files. Clients then send them to the next coordinator.

**Cause.** `coordinator/planning.rs` counts plans, and not their bytes. `catalog/iceberg/snapshot.rs` bounds the files of one scan only, and
a coordinator has no `--memory`.

**Fix.** In part. All submissions of a coordinator share `--planning-memory`, 4 GiB by default. Beyond it a large one gets 429, and one that needs
all of it alone `QUERY_TOO_COMPLEX`. A statement within 16 MiB is never refused for others. Nor is the oldest large one: at first all of a crowd could be.
So they may hold more than the setting. With that more of a crowd are accepted, and the coordinator still outgrows its machine, probably by
the plans of live queries, which nothing counts: see [security-18](security-18-texts-of-live-queries.md).

**Cost.** A new setting.

**Test.** `tests/known_issues/test_known.py::test_the_files_of_all_plans_together_fit_a_coordinator`,
`crates/coordinator/src/being_planned.rs::of_a_crowd_that_outgrows_the_memory_the_oldest_goes_on`
