# A query that fitted the disk failed with `DISK_FULL` beside a result that nobody read
Kind: promise. State: fixed.

**Found by** an independent test of the core under faults.

**Showed.** A sorted result waited for its reader, with its spill files. A second sort found no room until it was given up.

**Cause.** Such attempts were handed back only for a lack of memory.

**Fix.** They are handed back for a full disk too.

**Cost.** The sort runs again when its reader comes.

**Test.** `tests/faults/test_worker_faults.py::test_an_unread_result_gives_up_its_room_on_the_disk`
