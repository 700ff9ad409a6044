# `expire_snapshots` waits up to a minute for slow submissions, even of statements on other tables
Kind: promise. State: fixed.

**Found by** the harsh form of the recorded check.

**Showed.** Expiries had not ended after 30 to 80 s during sieges that struck other nodes. One query that waits for another catalog is enough to hold one up.

**Cause.** A query pins its snapshots before the ledger has it. So an expiry twice waits for all submissions under way on every coordinator, for up to 30 s each time (`coordinator/src/in_use.rs`).
`remove_orphan_files` waits once.

**Fix.** After a second, the expiry [tells the submissions which snapshots may go](../../submissions-and-deletions.md), and goes on. A coordinator that does not answer costs it 21 s.

**Test.** `tests/faults/test_slow_submissions.py::test_an_expiry_does_not_wait_for_a_submission_on_another_table`
