# An expiry can take minutes while its coordinators are lost every few seconds
Kind: hang. State: open.

**Found by** the hour-long check, with seed 81005.

**Showed.** Two expiries were taken over 11 and 16 times, and were `complete` only after 153 and 197 s. Their clients had given up. In the harsh check with seed 61733, one that met a failing store and one takeover took 37 s, where 30 are allowed. That may have the same cause.

**Cause.** Inferred from the logs: each owner [checks all other tables](../deletion-gate.md) before it commits and again before it deletes. An owner that is lost, or whose store fails meanwhile, leaves nothing of that work to the next.

**Fix.** Not tried. A successor that skipped the first check [expired what it could not delete](writes-successor-expires-unchecked.md), so what has been checked would have to be noted in the log.

**Workaround.** Name catalogs that share no files in `--assume-unshared`.

**Test.** None: it is a race between the length of the check and the life of an owner, and no test forces that yet.
