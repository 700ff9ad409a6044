# The audit line of a retryable refusal can be lost with its coordinator
Kind: promise. State: open.

**Found by** a review of the documents.

**Showed.** A client runs `USE`, or gets a 429 or a 503, and its coordinator is killed before the store has taken the line. The audit log never has it, though every statement is promised one.

**Cause.** Such lines waited in the coordinator's memory for two seconds, or for as long as the store was down.

**Fix.** Made for `USE`, `PREPARE` and their like, which now wait for the store or the ledger as [a final refusal does](security/security-refusal-lost-with-its-coordinator.md). Each costs a write to the store, shared with those that wait beside it.
A retryable refusal cannot be held to that: with the store and the ledger both down, nothing can keep its line, and the only answer left is another retryable refusal.
Waiting for whichever is up would add writes to it in each flood. The statement has had no effect, and gets its line when it is sent again.

**Test.** `tests/test_audit.py::test_a_use_keeps_its_line_when_its_coordinator_is_killed`; `tests/known_issues/test_lost_nodes.py::test_a_retryable_refusal_keeps_its_audit_line_when_its_coordinator_is_killed`
