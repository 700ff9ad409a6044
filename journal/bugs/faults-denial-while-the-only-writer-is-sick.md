# A query fails with `PERMISSION_DENIED`, instead of waiting, if the only workers with access to its table are briefly unhealthy
Kind: promise. State: open.

**Found by** a tester of the core, and a reviewer of the documents.

**Showed.** All workers but one are refused the table, and that one has a full disk for 10 s, or has lost the store. The others' error is final.

**Cause.** To the owner this is a table that nobody may use, beside [a sick worker](faults-full-disk-blocks-a-verdict.md).

**Fix.** In part: [it waits](faults-file-blamed-by-part-of-the-fleet.md) if it has lately seen the others be wrong. Tried: 10 s for the sick worker to get well, which each new owner
began afresh. To wait always would hold every denial up for `--stall-seconds` while any worker is sick.

**Workaround.** Give every worker the same access to the tables.

**Test.** `crates/simulator/tests/known_issues.rs::a_write_waits_for_the_only_worker_that_may_make_it`
