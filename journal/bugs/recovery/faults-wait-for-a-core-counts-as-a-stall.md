# A query that waits five minutes for a core fails with `NO_PROGRESS` if it loses a worker before and after
Kind: promise. State: fixed.

**Found by** the simulator, in seed 1074803882 of `--mix coinciding`, where the stall timeout is 30 s.

**Showed.** All workers vanished twice, 26 s apart. In between, a query's tasks of 4 s waited for cores behind two other queries of its user, and none finished.
After the second loss it failed with the retryable `NO_PROGRESS`, on a sound fleet. That is what `docs/api.md` says of this error, but it breaks `errors`: losing nodes is no reason to fail.

**Cause.** `Query::circumstance` takes a query for waiting only while it has no attempt. One that a worker has queued, or gives no core, counts as being tried.
Another owner's queries do not keep it from being launched, so the wait is on the worker, and uses up `--stall-seconds`.

**Fix.** The stall's clock stands while each attempt's last report shows nine tenths of its time as a wait for a place or a core.

**Test.** `crates/simulator/scenarios/two-losses-while-waiting-for-a-core.txt`
