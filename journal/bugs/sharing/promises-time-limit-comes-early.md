# A time limit came up to 2 s early if a frozen coordinator woke just as its replacement started
Kind: promise. State: fixed.

**Showed.** The only coordinator was frozen for 3 s. It woke just after its replacement had accepted a query with a limit of 10 s, which
failed after 9.1 s.

**Cause.** One that is out of touch may pass on 2 s more than it has seen in the ledger. A replacement that has run for less than that
catches up, and its timers moved with its clock. By reading, a query that was accepted just after a machine's suspension was charged with all of that.

**Fix.** The clock says how much it has added to catch up, and no time limit counts that. An owner counts from when the acceptance is in the ledger. A successor
cannot know what its predecessor saw, and gives the query 2 s more. The dates that expiry goes by still follow the ledger's clock.

**Cost.** A time limit comes up to 2 s late after a takeover, and no longer counts the planning before acceptance.

**Test.** `tests/faults/test_clocks.py::test_a_coordinator_that_wakes_as_its_replacement_starts_shortens_no_time_limit`
