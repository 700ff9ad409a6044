# During an upgrade, an old coordinator showed a barrier's errors
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** A query on a view failed on a new coordinator, and one from before barriers gave its user the message, with a hidden row's value.

**Cause.** The log had the whole error, and each coordinator concealed it as it read.

**Fix.** The log has the concealed error. The details are in a field of their own, which only a version that conceals knows.

**Cost.** An older coordinator shows no details to an admin either, and drops them if it retires the query. It still shows the query's figures.

**Test.** `crates/ledger/src/format/tests.rs::a_version_that_conceals_nothing_finds_no_details_in_an_ending`
