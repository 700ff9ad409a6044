# A worker whose tables hung was never examined if its queries ended within 2 s
Kind: promise. State: fixed.

**Found by** the simulator: seed 1060800541 with `--mix sick --writes`.

**Showed.** A task hung on a worker until its query passed a time limit of 2.1 s. The worker was still being sent tasks 13 s later.
Queries with so short a limit, or whose clients cancel as soon, could go on failing there.

**Cause.** A worker was examined once a task had hung there for 2 s, or if a task that hung was stolen from it. Any other end of the
attempt left no trace: a cancel, a time limit, or a rival that won.

**Fix.** An attempt that is hanging when it ends has its worker examined, however it ends.

**Test.** `crates/simulator/scenarios/hangs-of-short-lived-queries.txt`
