# A result never ended for a reader that asked seldom, on a worker that was short of memory
Kind: hang. State: fixed.

**Showed.** In the simulator, a result of 12 MiB with a limit of 1 MiB on what is unread was not ready after 30 requests, 20 s apart.

**Cause.** [Parked attempts are handed back](faults-08-paused-results-outgrow-a-worker.md), and the task began again with the
allowance of a new one. Each request took it as far as the last had.

**Fix.** For a reader that waits, such a task may write twice what it had written before.

**Test.** `crates/simulator/scenarios/seldom-reader.txt`
