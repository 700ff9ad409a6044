# Under steady losses a finished stage was never read, and its query rebuilt for ever
Kind: hang. State: fixed.

**Found by** an independent test of recovery under stress.

**Showed.** With `--durability lineage`, and a holder lost more often than one rebuild takes, only rebuilds were launched for 100 s. 20 of 24 slots were idle.

**Cause.** Readers started only after a moment at which no output was missing. A volatile stage's choice needs such a moment too.

**Fix.** Readers start once each task has finished once. A volatile task that makes up for a loss saves its output before it reports, however small that is.

**Test.** `crates/simulator/scenarios/stage-is-never-whole.txt`, `crates/simulator/scenarios/volatile-stage-is-never-whole.txt`
