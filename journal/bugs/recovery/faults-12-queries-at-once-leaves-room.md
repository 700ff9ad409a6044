# With `queries_at_once = 2` and one query running, nothing else started
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** With queries waiting on three coordinators, none started until the long one ended.

**Cause.** Each coordinator's part was 2 / 3 = 0, and the one with the oldest query got only one place more, which it had
used.

**Fix.** The oldest waiting query takes any free place. A sibling: a query that another of its limits holds back no longer
counts as the oldest of its group.

**Test.** `crates/simulator/scenarios/queries-at-once-beside-a-long-one.txt`
