# One saved output that the store answered with an error stopped its query for good
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** With a 500 or a 403 for one saved output, its readers asked for ever, and `--stall-seconds` never fired.

**Cause.** Readers reported only a 404. And a blocked reader passed for a long task, which switches the stall rule off.

**Fix.** Readers report every failure. The owner has the reader examined, and gives the output up once it has been refused
for 10 s while the reader's probes reached the store. One that published pages rest on gets half of `--stall-seconds`. In an
outage the probes fail, so nothing is given up, and the query fails with `STORE_UNAVAILABLE` when it has stalled: an attempt
that has long been blocked is no long task.

**Cost.** A new reason in workers' reports of misses.

**Test.** `crates/simulator/scenarios/spoiled-output.txt`, `crates/simulator/scenarios/store-down-under-readers.txt`
