# After a restore, a write that had been made was called cancelled if a late request had emptied its ticket
Kind: outcome. State: fixed.

**Found by** an independent test of [tickets and the witness](../../witness-and-tickets.md).

**Showed.** The `PUT` that stores a write's empty ticket is repeated, and its first copy reaches the storage after the commit. A ledger that was restored or cloned then answered a cancel with `cancelled`, though the table had the rows (W2, W3).

**Cause.** An empty ticket counted as proof, and the catalog was no longer asked.

**Fix.** A catalog that shows the write within 2 s goes before an empty ticket. One that is down still holds up no cancel, so all three faults together remain a case of [an undeclared clone or restore](../writes-clone-gives-another-outcome.md).
A conditional `PUT` would not do, since the ticket is gone after the commit.

**Test.** `tests/faults/test_cancel_after_restart.py::test_an_empty_ticket_that_a_late_request_has_brought_back_does_not_outweigh_the_catalog`
