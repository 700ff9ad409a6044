# Results that nobody read took a worker far beyond its memory
Kind: crash. State: fixed. Also: promises-11, security-20

**Found by** an outside check of `6e38e5b`.

**Showed.** Forty unread exports took a worker of 512 MiB past 1 GiB, and then its replacements. Another user's task was
failed as the largest.

**Cause.** A paused attempt gave up its place and kept its memory, so nothing bounded their number.

**Fix.** For 3 s a paused attempt keeps its place, which covers the wait for a grant while somebody reads. Then it is parked.
Parked attempts may hold a quarter of the memory, and none when it is short, a task has run out, or the guard would fail one.
The user who holds most loses first. The owner runs such a task again only for a waiting reader. A sibling: a query's
broadcast tables stayed on a worker that had no task of it any more, and now go after 5 s.

**Cost.** A task that is handed back starts again from its beginning. A user's unread results go through a lane at one window
every 3 s, and that user's larger queries wait behind them.

**Test.** `crates/simulator/scenarios/unread-results.txt`,
`tests/test_memory.py::test_results_that_nobody_reads_keep_a_worker_within_its_memory_and_are_whole_when_read`
