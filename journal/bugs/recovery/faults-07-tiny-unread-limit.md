# With `result_max_unread_size` at 0 or 1 byte, a waiting reader got nothing
Kind: hang. State: fixed. Also: promises-15

**Found by** an outside check of `6e38e5b`.

**Showed.** The task wrote its first MiB and paused for good.

**Cause.** The grant for a waiting reader was the limit itself.

**Fix.** It is 1 MiB at least. Grants no longer overflow at the largest limits either.

**Test.** `crates/simulator/scenarios/nothing-unread.txt`
