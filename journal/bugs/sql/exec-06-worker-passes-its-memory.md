# One query can take a worker a fifth past `--memory`
Kind: crash. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A window that is ordered by a `real`, in four tasks at once, took a worker to between 113 and 126% of `--memory`. On a machine
that is a tenth larger, as docs/operations.md asks, the kernel ends it. Any memory that no pool sees will do: 200 arrays in one expression gave 138%.

**Cause.** `worker/memory/ceiling.rs` took the greater of the resident size and the sum of the large allocations. Beside many small ones, a large
one that was not written yet was in neither, so several tasks got the same room. It let tasks go to 108%, and did not ask about those within their share.

**Fix.** It goes by all that jemalloc has handed out, written or not (`size.rs`), and asks about every task and every read of over 4 MiB. Runaways stop
at 95%, tasks beyond their share at 97%, and the others at 99%. If one of those has found no room for a second, the largest task goes, as it does beyond 100%.
A task that is refused a small allocation may still take 16 MiB on its way out.

**Cost.** What no pool sees has about a tenth of `--memory` less. A task waits up to 3 s for room. The size is measured for each hundredth of `--memory` that is allocated.

**Test.** `tests/test_memory.py::test_tasks_that_grow_at_once_keep_a_worker_within_its_machine`
