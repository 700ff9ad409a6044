# Two coordinators that start at once on two copies of the store are both let in
Kind: promise. State: open.

**Showed.** The stamp of one was held up while the other started on a copy. Both ran on. No worker links to both, but a result that is stored
through one cannot be read through the other. The next start on the copy with the lower stamp is refused.

**Cause.** A coordinator checks the ledger's stamp and then names its own, in two steps. It starts after 2 s even if the store has not taken
its stamp, and never checks again.

**Fix.** Checking while it runs would stop every coordinator of a sound cluster whose store lost or hid one empty object, which is worse. To
try: name a stamp only on the condition that the ledger still has the one that was checked, check again if it has not, and exit only if this
coordinator has never stamped. The ledger has no such write yet.

**Test.** `tests/known_issues/test_ledger.py::test_of_two_coordinators_that_start_at_once_on_two_copies_of_the_store_one_exits`
