# A query on a missing, damaged or forbidden file can take minutes to fail while coordinators keep being lost
Kind: promise. State: open.

**Found by** the recorded check, in one of 36,624 queries.

**Showed.** Its file was overwritten. It got `SNAPSHOT_GONE` after 256 s, 15 takeovers and over 500 attempts. The check waits 180 s.

**Cause.** A file is blamed [only once every worker has refused it](faults-file-blamed-by-part-of-the-fleet.md). Each owner gathers those witnesses afresh, and the log
has only how long it has waited for missing ones.

**Fix.** Only for [an overwritten object in a bucket](faults-overwritten-object-fails-late.md), which was that query's case. For other files the witnesses would have to be in the log. Fewer of them would again let sick workers fail sound queries for good, which is worse.

**Test.** `crates/simulator/tests/known_issues.rs::a_bad_file_fails_its_query_though_no_owner_lasts`
