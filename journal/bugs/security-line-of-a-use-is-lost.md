# The audit lines of retryable refusals, and of statements such as `USE`, can be lost with their coordinator
Kind: promise. State: open.

**Found by** a review of the documents.

**Showed.** A client runs `USE`, and its coordinator is killed before the store has taken the line. The audit log never has it, though every statement is promised one.
Accepted queries and final refusals keep theirs.

**Cause.** Such lines wait in the coordinator's memory for two seconds, or for as long as the store is down.

**Fix.** Not tried. A `USE` could wait for the store, as [a final refusal does](security-refusal-lost-with-its-coordinator.md). For retryable refusals that would add writes just when the cluster is overloaded.

**Test.** `tests/known_issues/test_lost_nodes.py::test_a_use_keeps_its_audit_line_when_its_coordinator_is_killed`
