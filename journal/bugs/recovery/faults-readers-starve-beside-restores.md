# Under heavy churn, a query's last readers stood still although the store and the links could have served them
Kind: hang. State: fixed.

**Found by** the simulator, with the churn, the store and the links of [a real run that stood still](faults-last-readers-outlast-their-workers.md).

**Showed.** 27 readers of 2,400 saved outputs did not finish in 30 minutes, in which 30,000 outputs were restored.

**Cause.** There were three, and each is enough.

1. Restores went in a fixed order, by stage and by task. When they fell behind, the same outputs were always last, and every reader waited for those.
2. Restores stopped once a stage had 512 direct reads left, or 32 for each reader. On a slow store those took longer than a worker lasts.
3. A new worker got both the lost readers and most of the restores. They shared its link, and no reader finished before its worker went.

**Fix.** [Three rules](../../bounded-recovery.md#readers-that-outlast-their-workers): the output that has waited longest is restored first, restores go on once readers
have been lost, and a stage whose readers are all lost while they fetch runs only a few at a time.

**Cost.** A congested stage runs one attempt on each of half the workers, until eight in a row have finished. A task that has lost two attempts may wait for
restores of whole outputs where direct reads would have been quicker.

**Test.** `crates/simulator/scenarios/restores-fall-behind.txt`, `crates/simulator/scenarios/last-readers-on-a-slow-store.txt`,
`crates/simulator/scenarios/restores-fill-the-links.txt`
