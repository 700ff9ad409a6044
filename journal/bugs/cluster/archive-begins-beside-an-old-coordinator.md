# In an upgrade, the archive began while a coordinator of 0.2 was alive
Kind: crash. State: fixed.

**Found by** an independent test of upgrades.

**Showed.** An old coordinator's port refused the new ones. The archive began, the old coordinator exited, and the way back was closed. One that had been paused a minute before the upgrade was not waited for either.

**Cause.** One refused connection counted both as "silent" and as "exited". And old peers remove a silent heartbeat after a minute, which leaves no trace.

**Fix.** Silence goes by the heartbeat's own time. A closed port counts only on a loopback address, after 30 s of silence. A ledger that 0.2 has used unwatched for a minute waits the hour in any case.
The wait for a peer's submissions, and the proof that no peer may accept a read, counted one refusal twice too. They now need 1.4 s of silence as well.

**Cost.** Nearly every upgrade from 0.2 waits an hour for its archive, and no query expires meanwhile.

**Test.** [No coordinator of 0.2 runs beside a later one any more](../../floor-for-upgrades.md): `tests/test_earlier_builds.py::test_what_an_earlier_build_has_stored_opens_whole`; `a_closed_port_is_no_exit_while_the_heartbeat_moves` in `crates/coordinator/src/membership.rs`
