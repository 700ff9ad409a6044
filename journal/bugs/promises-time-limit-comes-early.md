# A time limit can come up to 2 s early if a frozen coordinator wakes just as its replacement starts
Kind: promise. State: open.

**Showed.** The only coordinator was frozen for 3 s. It woke just after its replacement had accepted a query with a limit of 10 s, which
failed after 9.1 s.

**Cause.** One that is out of touch may pass on 2 s more than it has seen in the ledger. A replacement that has run for less than that
catches up, and its timers move with its clock. So it is if the pause itself was shorter than 2 s.

**Fix.** Starting 2 s ahead would only move the trouble, since every start would then hurry the running peers. To try: let `ledger/clock.rs`
catch up by a `lead` that may be negative, so that timers stay where they are, and give a query that is taken over 2 s more.

**Test.** `tests/known_issues/test_ledger.py::test_a_coordinator_that_wakes_as_its_replacement_starts_shortens_no_time_limit`
