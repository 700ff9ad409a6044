# A query of many shuffles failed with `DISK_FULL` on a calm fleet, though any two of them fitted
Kind: promise. State: fixed.

**Found by** an independent test of recovery under stress.

**Showed.** Twelve `row_number()` windows in a row failed after seven, with the finished shuffles both on the disks and in the store.

**Cause.** A volatile stage is kept until its query ends, and any other until its readers are saved. No worker ever dropped an output for room.

**Fix.** A worker whose disk is full evicts its spare outputs, and if it has none, the needed ones of that query, or else of the largest. It saves them first, unless they are spare and the query or the store allows no saves.

**Cost.** The attempts that find the disk full run again. Tasks are still placed without regard to its room.

**Test.** `tests/faults/test_worker_faults.py::test_shuffles_that_have_been_read_give_up_their_room`, `crates/simulator/scenarios/shuffles-on-small-disks.txt`, `crates/simulator/scenarios/shuffle-larger-than-the-disks.txt`
