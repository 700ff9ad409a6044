# A task that panics got three tries from each of its query's owners
Kind: promise. State: fixed.

**Found by** a reviewer of the documents.

**Showed.** In the simulator, a task panicked five times under two owners.

**Cause.** Plain panics were counted only in the owner's memory.

**Fix.** Each goes into the log before anything is launched again. A worker also repeats its latest 16 to each new owner, since the last may have gone without hearing of them.

**Cost.** A write for each panic, and a new kind of log entry, which earlier versions skip.

**Test.** `crates/simulator/scenarios/panics-under-takeovers.txt`, `crates/simulator/scenarios/panics-of-workers-that-have-gone.txt`
