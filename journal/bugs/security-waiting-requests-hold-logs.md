# One user can run a coordinator out of memory by requesting pages of over a thousand queries at once, each with megabytes of SQL
Kind: crash. State: open.

**Found by** an attacker.

**Showed.** A user with no rights ran 1,500 queries with a comment of 4 MB, and asked for a page of each at once. The coordinator passed 4 GiB. That is sure if unread pages
fill the user's allowance, so that the requests wait. One after the other, the same requests took 551 MiB.

**Cause.** A request reads its query's log, and holds it while it waits for room or for its turn to encode. Requests for one query share a copy, but nothing bounds the sum over
different queries: `--log-cache-bytes` counts only the cache.

**Fix.** Not tried. Logs that requests hold would have to be charged to their user, before they are decoded. Or a request could keep only what it needs of the log while it waits.

**Test.** `tests/known_issues/test_security.py::test_requests_that_wait_for_room_do_not_fill_the_memory_with_their_logs`
