# A huge metadata file on a disk, or a maze of links, ended each coordinator that looked at its table
Kind: crash. State: fixed.

**Found by** an attacker.

**Showed.** A sparse `v1.metadata.json` of 20 GB did it in a second, and 20 folders with two links each to the next in 19 s. `information_schema.columns` was enough.

**Cause.** Files on a disk were read and listed on a thread that belonged to no plan.

**Fix.** That work is charged to the plan that asks for it, and stops with it (`store/disk.rs`).

**Test.** `tests/test_coordinator_memory.py::test_what_is_read_from_a_disk_counts_against_its_plan`
