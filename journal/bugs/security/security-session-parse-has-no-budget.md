# 1 KB of `EXPLAIN` by Trino's protocol ended a coordinator
Kind: crash. State: fixed.

**Found by** an attacker.

**Showed.** 36 `mode() WITHIN GROUP` within each other took it past 6 GB in 4 s. No right was needed.

**Cause.** The parser copies that key, and what Trino's protocol parses to see whether it concerns the session was outside the budgets of planning.
The check of a held write had no deadline either.

**Fix.** Both go through `within_budget`, like all other planning.

**Test.** `tests/test_planning_limits.py::test_what_trinos_protocol_parses_for_the_session_has_a_limit_on_memory`
