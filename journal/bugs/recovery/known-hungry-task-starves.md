# A task that had run out of memory waited for a place for as long as its worker was crowded
Kind: promise. State: fixed.

**Showed.** In the simulator's crowded mix, a user's oldest query waited 54 s in a worker's queue while others came and went.

**Cause.** Such a task starts only while its lane has a quarter as many attempts as usual. The others did not keep to that
until it had started.

**Fix.** They do so as soon as it is owed a place. Two other seeds of that sweep were the model's: an answer of the ledger
that took over a minute did not count as a fault, and now does.

**Cost.** The lane runs fewer attempts at once while such a task waits.

**Test.** `crates/simulator/scenarios/hungry-task-gets-a-place.txt`
