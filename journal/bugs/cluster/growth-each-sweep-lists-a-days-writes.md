# Each sweep listed the notes of all the writes of the last day
Kind: promise. State: fixed.

**Found by** [a soak](../../soak.md).

**Showed.** The keys that were listed in the store rose from 3 to 16 for each statement in half an hour.

**Cause.** A note stays until its query expires, and the collector found new ones by listing them all.

**Fix.** The collector remembers the notes, and finds new ones by their verdicts. It lists them all once in as many sweeps as there are thousands of them (`collector/notes.rs`).

**Cost.** With many notes, a write that another coordinator has collected gets its repeated looks from this one only after the next listing.

**Test.** `crates/coordinator/src/collector/notes.rs::many_notes_are_listed_seldom_and_one_with_a_verdict_is_found_at_once`.
