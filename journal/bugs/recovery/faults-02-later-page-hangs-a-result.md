# One request for a later page stopped a large result for good
Kind: hang. State: fixed. Also: promises-01

**Found by** an outside check of `6e38e5b`.

**Showed.** After one request for page 8, the reader of page 0 waited until the time limit. The Python client's own resume
did that.

**Cause.** The owner kept only the highest page ever asked for, and ignored requests for lower ones.

**Fix.** How far a result has been read, and whether somebody waits, are two facts. Any request for a page that cannot be
served is a wait. A page beyond the end no longer counts as read, and page 2^64 - 1 no longer overflows.

**Test.** `crates/simulator/scenarios/peek-at-later-page.txt`
