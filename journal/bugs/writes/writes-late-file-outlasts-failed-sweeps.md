# A file that landed after its write had ended stayed for good, if sweeps failed for long and the collector then changed
Kind: promise. State: fixed.

**Found by** the hour-long check: one file in 5,237 commits.

**Showed.** The store stalled for one worker, and another finished the write. The stall ended 1.7 s after the write. The stalled attempt's file was still there when the run ended.

**Cause.** A write's folder is looked at again each time that it is half as old again, until its query expires. A collector that has not seen the write makes up only for the looks of the last three periods, as if a sweep had just run.
In the check, listing the writes' notes timed out for minutes on end, and coordinators lived for less than one. The store's log shows finished sweeps only 3 to 5 minutes after that write, and then not until it had expired.
No log names single looks, so that this write's were all missed is inferred.

**Fix.** A collector makes up for every look since the last sweep that any has finished, which the ledger knows. And a failed listing no longer ends a sweep, which goes on with the writes that it knows or that have a verdict.
If no sweep reaches the write before the query expires, such a file is an orphan, for `remove_orphan_files`.

**Test.** `a_new_collector_makes_up_for_the_looks_of_sweeps_that_failed` in `crates/coordinator/src/collector/visits.rs`, and
`tests/faults/test_collector.py::test_files_that_lost_go_though_the_notes_of_writes_cannot_be_listed`
