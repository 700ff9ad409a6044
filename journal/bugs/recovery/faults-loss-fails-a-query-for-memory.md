# The loss of one worker failed a query for good with `MEMORY_LIMIT_EXCEEDED`, though each of its tasks fitted
Kind: promise. State: fixed.

**Found by** an independent test of recovery under stress.

**Showed.** A task with a hot group had finished. Its worker was killed, and its rebuild ran out of memory four times.

**Cause.** Its readers waited on every worker, and kept their memory. Pieces of one task that failed side by side also used up its four tries at once.

**Fix.** A task's fourth try runs without its query's other attempts on the worker. Those that wait are handed back, and what other stages had built is dropped.
An attempt that was launched before the last such failure no longer counts as another try.

**Cost.** The readers on that worker start again, and its other cores do nothing for the query meanwhile.

**Test.** `crates/simulator/scenarios/rebuild-beside-blocked-readers.txt`
