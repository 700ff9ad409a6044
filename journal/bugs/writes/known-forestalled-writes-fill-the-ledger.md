# One user could fill the ledger with writes that were refused or cancelled before their acceptance
Kind: hang. State: fixed.

**Showed.** A user sent each wrong `INSERT` four times at once. Each became a failed query, and no 429 ever came.

**Cause.** A user's queries were counted again only after so many acceptances, and a [forestalled](writes-30-cancel-says-stopped.md) write is
not one. A user who was over the share could also still announce a write, or have one held, and then cancel it.

**Fix.** Every write that is announced or held brings the next count nearer, and a user who is over the share gets neither.

**Test.** `tests/test_bounds.py::test_writes_that_are_forestalled_count_against_the_share`
