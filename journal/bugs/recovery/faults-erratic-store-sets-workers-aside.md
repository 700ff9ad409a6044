# A store that was slow for everybody had sound workers set aside
Kind: promise. State: fixed.

**Found by** an independent test of recovery under stress.

**Showed.** With 0 to 4 s for each request, up to 11 of 12 workers were set aside at once.

**Cause.** A fault counted as shared only if every probe of the panel failed. A probe has a second, so one lucky answer put the blame on all the others.

**Fix.** Once two workers have failed a probe of the store or the tables and then passed it, the store counts as erratic for 15 s. That is a shared fault.

**Cost.** A worker that has really lost the store is set aside for it only after that time, as just after an outage. Its tasks fail and move meanwhile.

**Test.** `crates/simulator/scenarios/erratic-store.txt`
