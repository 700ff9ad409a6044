# After thousands of writes, a new collector on a slow store is late to remove a lost file
Kind: promise. State: fixed.

**Found by** an independent check of clients' requests against the promises.

**Showed.** After 3,000 writes, with a store that answers in 0.15 s and sweeps of 3 s, a lost file stayed for over 45 s (W5). Before those writes it went in 2 s.
That is still so now that [a new collector passes over old writes](growth-new-collector-visits-every-write.md): two runs, of an unoptimized build on a busy machine.

**Cause.** Not the listing of the notes, as we had guessed. Counting the ledger's keys showed 1,058 writes that had never been looked at, since the burst had outrun the collector. One sweep took them all,
at 30 a second, and a write that ended meanwhile waited for the next.

**Fix.** A sweep begins no look after its first period, and takes the writes that ended last first. So a new write waits for two sweeps at most, whatever the backlog. Looks that have failed go after those, or a catalog that hangs would take every sweep.
An earlier try at the same idea had changed nothing, and was given up before the cause was known.

**Cost.** While writes end faster than they can be looked at, the oldest wait until the burst is over.

**Test.** `tests/test_growth.py::test_a_backlog_of_ended_writes_does_not_hold_up_the_garbage_of_a_new_one`, and `crates/coordinator/src/collector/visits.rs`
