# After a cascade had ended, a query rebuilt one task every 32 s on an idle fleet
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** After ten losses in a row, a query of seconds took six minutes.

**Cause.** Only a task's first finish ended the back-off for a query that may be killing its workers, and it spaced every
launch.

**Fix.** Rebuilds and other tasks are spaced apart from each other. Either kind runs freely once one of its attempts has
finished, or has lived twice as long as the last that was lost and 5 s more. The strikes stay, so the next loss slows the
query again at once.

**Test.** `crates/simulator/scenarios/calm-after-cascade.txt`,
`crates/simulator/scenarios/calm-after-cascade-of-long-tasks.txt`
