# Each loss of a coordinator let more queries run than `queries_at_once`
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** With a limit of 1, five queries ran after four takeovers.

**Cause.** A dead coordinator's queries dropped out of the count at once, and were admitted regardless when they were taken
over.

**Fix.** Its last heartbeat goes on counting while the ledger names it as an owner, and for four rounds more. A coordinator
that hands a query over counts it for 2 s more, until its successor's heartbeat has it.

**Cost.** After a takeover a place may stay unused for about 2 s.

**Test.** `crates/simulator/scenarios/queries-at-once-under-takeovers.txt`
