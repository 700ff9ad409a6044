# Ctrl-C said that a write was stopped before it was accepted, and it took effect
Kind: outcome. State: fixed. Also: promises-13

**Found by** an outside check of `6e38e5b`.

**Showed.** A cancel between planning and acceptance got 404, and the `DROP` was then made. For a write that was committing, the shell said
that it had already ended, and Python's `cancel()` returned the same as when it won.

**Cause.** A submission could be stopped only while it was being planned, and only on a coordinator that answered within 400 ms. The clients
ignored `committing`.

**Fix.** A write is announced in the ledger before anything else is done about it. A cancel that finds an announcement writes record 0
itself, with the ending, which shuts out the acceptance as a claim shuts out an owner. A tombstone for every unknown id was rejected, since
a stray `DELETE` would then use the id up. So a submission that is still in the network cannot be ruled out, and the shell says that, with
the id. A query that only reads stays listed until its acceptance has landed. Both clients say when it is too late. Siblings: a second
Ctrl-C, and Python's `KeyboardInterrupt`, now say that the outcome is open; `EXECUTE IMMEDIATE`, by which Python sends parameters, counts as
a write too.

**Cost.** Two more writes to the ledger for each write, one of them before its answer, under the new key `announced/`. Earlier releases
ignore it, and read the forestalled query as any other. A stable coordinator that has lost the ledger no longer passes writes on. A status
has the new field `writes`.

**Test.** `tests/faults/test_unsettled_writes.py::test_a_cancel_wins_over_an_acceptance_that_is_under_way_on_a_frozen_coordinator`,
`::test_ctrl_c_in_the_shell_cancels_a_write_that_is_being_accepted`, `::test_both_clients_say_when_a_cancel_is_too_late`
