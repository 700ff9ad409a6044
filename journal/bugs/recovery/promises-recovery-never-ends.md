# A query that names something unrepeatable could wait for its recovery without end if a saved output was damaged
Kind: hang. State: fixed.

**Showed.** Once among 6,813 queries of the independent check (seed 91092, 700 s, on `e9afc92`). After five takeovers in a minute, during which
saved outputs were damaged, a query of the template `twice_float_sums` had finished 28 of 36 tasks and was waiting for `recovery`. It gave no
page in four minutes, and no attempt failed, through many more takeovers.

**Cause.** A loop between the search of the store and the rollback. A choice is broken, which is news, so the store is listed before the
rollback. The listing shows a damaged output of a later stage. While its report is read, its task wants no inputs, so the choice no longer looks
broken. The report is useless, the task wants its inputs again, and the broken choice is news again. No trouble is noted, so the stall limit does
not apply, and every successor does the same. The loop is older than `807b74f` and `58ce3cf`. It was found by reading and shown in the
simulator, whose store never listed an output that it could not give out. That run's ledger and store were not kept, so that it was this loop
is inferred from its faults and the query's status.

**Fix.** The time since which a choice has been broken is kept while any task is deferred, so the store is listed once and the wait is bounded.
By reading, that also ends the like loop in which the store answers for a listed output with an error; no scenario shows that one.

**Test.** `crates/simulator/scenarios/damaged-under-takeover.txt`
