# A coordinator whose first reading of the ledger's clock came late dated its queries up to 5 s early
Kind: promise. State: fixed.

**Found by** an independent check of clients' records, by reading.

**Showed.** In a unit test only. The results of such queries would expire up to 3 s before `--retention-seconds` (A8).

**Cause.** A lag of under 5 s is made up by 50 ms a round, so that no timeout takes it for silence. Dates went by the same count.

**Fix.** A date is never before the latest time that the coordinator has seen in the ledger.

**Test.** `nothing_is_dated_before_a_time_that_was_seen_in_the_ledger` in `crates/ledger/src/clock.rs`
