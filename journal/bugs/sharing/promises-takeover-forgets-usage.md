# A takeover forgot what finished tasks had used, so a query passed its limit and completed
Kind: promise. State: fixed.

**Showed.** A query that scans 33.5 MB completed under a limit of 23.5 MB, and its status said 18.1 MB. Its owner had been killed after ten pages.

**Found by** the recorded check, and a tester of the core.

**Cause.** A successor took the larger of the log's figure and its own sum. That sum lacked every task that it neither adopted nor ran:
the published ones, and those of stages that were no longer needed. So it was for CPU time too.

**Fix.** The log has what each finished stage has used, and the published tasks together. A successor adds those, and does not count such
a stage if it has to run it again. A stage that has finished since the last checkpoint, and that the successor finds no more, was [still missed](promises-takeover-misses-recent-usage.md).

**Cost.** A new kind of log entry, of some 20 bytes for each stage and each early publication, in records that are written anyway.

**Test.** `crates/simulator/scenarios/usage-under-takeovers.txt`
