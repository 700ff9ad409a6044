# A coordinator that woke expired fresh results, and failed fresh queries for their time limit
Kind: loss. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The only coordinator was frozen for 25 s and replaced. When it woke, a result 6 s old was 410 under a retention of 20 s.

**Cause.** It had counted through a gap in which the ledger's clock stood still, and everybody leapt to its time.

**Fix.** A coordinator passes on no time that is more than 2 s beyond what it has seen in the ledger, and takes the ledger's time when it is
back. Simply stopping its clock would be wrong the other way: it would date a new query an hour early if its peers had gone on. So it dates
by the latest time that it can be, and expires by the earliest. Its timers go by a count of their own, which never stops. A sibling: a
coordinator that started while the ledger was down dated its start at the clock's origin, and so did not wait for workers before a takeover.
Its start is now its first reading. Another: each coordinator that woke came back 2 s ahead of its replacement, and took the clock along.
Now it goes on from the end of its 2 s or from the ledger's time, whichever is later. A third: one that woke wrote a heartbeat with the
end of its 2 s, read that back as the ledger's time, and took 2 s more. The same rule ends that, and an answer that a pause has held up is ignored.

**Cost.** Results expire 2 s later. The clock stands still while the ledger is down, and runs slow while a call takes it over a second. What was
left has [an entry of its own](../sharing/promises-time-limit-comes-early.md). A census reads one more key.

**Test.** `tests/faults/test_clocks.py::test_a_coordinator_that_wakes_ages_nothing_that_its_replacement_began`, and the tests of
`crates/ledger/src/clock.rs`
