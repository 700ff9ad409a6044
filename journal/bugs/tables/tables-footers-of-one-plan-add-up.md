# The footers of one table end a coordinator, though each is within its limit
Kind: crash. State: fixed.

**Found by** a reviewer of the earlier fixes.

**Showed.** A folder of 200 files of 100 KB, each with a footer that takes 10 MB once it is decoded, took a coordinator past 1 GiB with
`--planning-memory 128MiB`.

**Cause.** Each footer is decoded in a scope of its own, and for a folder on another thread, so no plan's budget saw them. Those of a pin
that had failed were kept for the next, for a thousand tables, whatever their size.

**Fix.** A footer counts against the submission that fetches and decodes it, in folders, packs, Hive and Iceberg. A plan that is stopped leaves none
behind, and what other failures leave is within 256 MiB.

**Cost.** A table whose footers take more than `--planning-memory` is refused with `QUERY_TOO_COMPLEX`.

**Test.** `tests/test_coordinator_memory.py::test_the_footers_of_one_plan_fit_a_coordinator_together`
