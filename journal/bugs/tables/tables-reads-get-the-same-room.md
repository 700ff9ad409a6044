# Reads that asked for memory at the same moment took a worker to twice its `--memory`
Kind: crash. State: fixed.

**Showed.** Now and then, on a busy machine: four files that each claim 2³¹ rows and have position deletes took a worker of 512 MiB
to 1.1 GB, which is all four of their bitmaps. Repeating the query 25 times took it to between 558 and 663 MiB.

**Cause.** `worker/memory/ceiling.rs` measured the room, but the allocation counted only once the system had mapped it. All who asked
in between got the same room. It also went by the size that the guard last saw, which misses what was written and freed since, and
is still resident.

**Fix.** The room is measured and reserved under one lock, by the present size of the process. Between two such measurements, at
most a hundredth of `--memory` is granted by what the guard saw, so many small allocations cannot outrun it either. This holds for
tasks as for reads. Whoever finds no room gives freed memory back to the system, and does not wait for the guard to.
Sibling: the bitmaps of several lists of deletes were combined into a further one, outside any scope; that is now
done in place.

**Cost.** A read of `/proc/self/status` for each hundredth of `--memory` that tasks or reads allocate beyond their share.

**Test.** `crates/interrupt/src/allocator.rs::what_is_reserved_counts_at_once_and_only_once`;
`tests/test_large_tables.py::test_files_with_position_deletes_that_claim_too_many_rows`
