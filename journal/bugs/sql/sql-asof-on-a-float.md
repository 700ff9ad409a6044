# An `ASOF` join on a key of doubles failed with a message about DataFusion's operator
Kind: promise. State: fixed.

**Found by** a tester of answers.

**Showed.** `INVALID_QUERY`, naming `AsOfJoinExec`.

**Cause.** That operator takes no floats as keys, and the binder did not check.

**Fix.** It is refused by name. Floats still serve in `MATCH_CONDITION`.

**Test.** `tests/sql/joins.sql`
