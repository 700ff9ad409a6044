# After thousands of writes, a new collector on a slow store is late to remove a lost file
Kind: promise. State: open.

**Found by** an independent check of clients' requests against the promises.

**Showed.** After 3,000 writes, with a store that answers in 0.15 s and sweeps of 3 s, a lost file stayed for over 45 s (W5). Before those writes it went in 2 s.
That is still so now that [a new collector passes over old writes](growth-new-collector-visits-every-write.md): two runs, of an unoptimized build on a busy machine.

**Cause.** Not known. A sweep's repeated looks are bounded now. But a new collector still lists all notes before it looks at any.

**Fix.** We tried bounding the looks at writes with a verdict too, and taking the newest first. That changed nothing, and was not kept. To list beside the sweeps has not been tried.

**Test.** None: the scene takes three minutes, and no smaller one is known.
