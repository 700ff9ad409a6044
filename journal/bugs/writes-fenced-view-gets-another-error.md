# On a REST catalog, a `CREATE OR REPLACE VIEW` that was denied can fail with `NOT_SUPPORTED`, if an answer is lost as well
Kind: promise. State: open.

**Found by** the simulator, in seed 740072089 with `--writes --restores`. No real catalog has shown it.

**Showed.** The catalog refuses the replacement, so the statement sends a fence: a request that makes the catalog refuse late copies. The fence takes effect, and its answer is lost.
By the next try the first reason has gone. The statement asks again, meets its own fence, and fails with that refusal. The view is unchanged, as the client is told. Only the reason is wrong.

**Cause.** `change_view` (`crates/commit/src/view.rs`) keeps its verdict in memory while it sends the fence, so the next try does not know of it.

**Fix.** None yet. The verdict should be logged before the fence, and a later try should only repeat the fence and look once more.

**Workaround.** Run the statement again.

**Test.** `crates/commit/tests/known_issues.rs::a_replacement_that_was_denied_and_fenced_fails_for_the_denial`
