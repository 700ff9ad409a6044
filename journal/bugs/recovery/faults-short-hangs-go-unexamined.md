# A worker whose reads of tables hung kept getting tasks if the queries timed out or were cancelled within 2 s
Kind: promise. State: fixed.

**Found by** the simulator: seeds 1060800541, 1064400191 and 1069800183 of `a0753e41`, with `--mix sick --writes`.

**Showed.** A task hung on a worker until its query passed a time limit of 2.1 s. The worker was still being sent tasks 13 s later.
Queries with so short a limit, or whose clients cancel as soon, can go on failing there until a longer one hangs too.

**Cause.** A worker is examined once a task has hung there for 2 s, or if a task that hangs is stolen from it. Any other end of the
attempt left no trace.

**Fix.** An attempt that is ended while it hangs has its worker examined in two cases: it has taken four times as long as its stage's finished tasks, or an earlier
one was ended so there and the worker has finished no scan since (`scheduler/owner/query/stragglers.rs`). An attempt that ends before it has reported its hang still leaves no trace.

Tried and undone: examining a worker whenever an attempt ends while it gets nothing. A probe gives up after a second, so a bucket that
took up to 1.4 s for everybody then had three sound workers of four set aside.

**Test.** `crates/simulator/scenarios/hangs-of-short-lived-queries.txt`, `crates/simulator/scenarios/repeated-short-hangs.txt`
