# `expire_snapshots` waits up to a minute for slow submissions, even of statements on other tables
Kind: promise. State: open.

**Found by** the harsh form of the recorded check.

**Showed.** Expiries had not ended after 30 to 80 s during sieges that struck other nodes. One query that waits for another catalog is enough to hold one up.

**Cause.** A query pins its snapshots before the ledger has it. So an expiry twice waits for all submissions under way on every coordinator, for up to 30 s each time (`coordinator/src/in_use.rs`).
`remove_orphan_files` waits once.

**Fix.** Not made. A submission would have to note each table before it asks for it, so that only those which may have this one are awaited. But one table can have several names,
in several catalogs, and which table a name means is known only from the answer that is late.

**Test.** `tests/known_issues/test_upkeep.py::test_an_expiry_does_not_wait_for_a_submission_to_another_catalog`
