# Restores served an owner's queries in the order of their ids
Kind: hang. State: fixed.

**Showed.** By reading, in [restoring](../../restoring.md). In the simulator a query with one output to restore waited 50 s for
another's two hundred.

**Cause.** The first query that was looked at in a tick spent all that the budget for recovery allowed.

**Fix.** Each query is first in its turn.

**Test.** `crates/simulator/scenarios/restores-take-turns.txt`
