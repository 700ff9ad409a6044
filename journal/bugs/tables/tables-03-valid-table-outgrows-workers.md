# A row group of 2 GB, or 60 million equality deletes, took each worker to three times its `--memory`
Kind: crash. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Both workers were killed, and the query waited for the next.

**Cause.** A scan's largest allocations are made beside its task, on threads where no scope counted them.

**Fix.** They are made in scopes of their own (`tables/memory.rs`), which ask the worker's ceiling and stop when the scan is
dropped: the buffers of any fetch above 16 MiB, the decoding of all three kinds of deletes, and their bitmaps. Those bitmaps
also count against the limit on prefetching. What does not fit fails its query, with the file's name. A deletion vector may
have 64 MiB.

**Cost.** Large row groups on a disk are copied once more. A table of equality deletes that is abandoned halfway is read
again from the start. Such tables still need the memory: neither a row group nor deletes spill.

**Test.** `tests/test_large_tables.py::test_a_row_group_is_read_only_if_it_fits` and
`test_equality_deletes_that_do_not_fit_fail_only_their_query`
