# Queries that come to several coordinators within a second can exceed `queries_at_once`
Kind: promise. State: open.

**Found by** a reviewer of the documents.

**Showed.** In the simulator, under a limit of one, each coordinator started one of twelve queries that came at once.

**Cause.** A coordinator learns what its peers run from their heartbeats, up to a second late.

**Fix.** Not built. A coordinator would have to announce each query, and read its peers' heartbeats again before it starts that. Every query of an account with a limit would then
wait up to a second, also a dashboard's on an idle fleet. Fixed shares need no wait, but a limit of one has none to give.

**Workaround.** Send an account's queries to one coordinator.

**Test.** `crates/simulator/tests/known_issues.rs::queries_that_start_together_keep_to_their_limit`
