# A query gave up thousands of intact saved outputs, made them again, and never ended
Kind: hang. State: fixed.

**Found by** an independent test of recovery under stress.

**Showed.** On a store of 200 requests a second, 2,980 outputs were given up 8,337 times in 420 s. No new task finished, and the query did not fail.

**Cause.** [Its readers swamped the store](faults-few-readers-ask-for-every-output.md). Their timeouts counted as refusals, [the probe passed](faults-store-without-its-data-passes.md), and each rebuild counted as progress.

**Fix.** [Each step of that loop is cut](../../bounded-recovery.md). A reader's timeouts also grow for all its outputs together, once several fetches in a row have failed.

**Test.** `crates/simulator/scenarios/few-readers-of-a-long-scan.txt`, `crates/simulator/scenarios/rebuilds-alone-are-no-progress.txt`, `crates/simulator/scenarios/long-repair.txt`
