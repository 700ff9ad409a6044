# A query on a missing, damaged or forbidden file took minutes to fail while coordinators kept being lost
Kind: promise. State: fixed.

**Found by** the recorded check, in one of 36,624 queries.

**Showed.** Its file was overwritten. It got `SNAPSHOT_GONE` after 256 s, 15 takeovers and over 500 attempts. The check waits 180 s.

**Cause.** A file is blamed [only once every worker has refused it](faults-file-blamed-by-part-of-the-fleet.md). Each owner gathers those witnesses afresh, and the log
has only how long it has waited for missing ones.

**Fix.** Once a query has been taken over twice, the first task of a stage to be refused goes to up to 32 workers at once, and not in turn (`scheduler/owner/attribution/mod.rs`).
The verdict needs the same evidence as before, but an owner now has it after about three tries' time, where it took one for each worker. Fewer witnesses would again let sick
workers fail sound queries for good. [An overwritten object in a bucket](faults-overwritten-object-fails-late.md), which was that query's case, needs no probes either.

**Cost.** In such a query, one task of a stage at a time may run on 32 workers, also if the file proves sound. An owner must still last for those three tries.

**Test.** `crates/simulator/scenarios/bad-file-under-quick-takeovers.txt`
