# One user can run a coordinator out of memory by requesting pages of over a thousand queries at once, each with megabytes of SQL
Kind: crash. State: open.

**Found by** an attacker.

**Showed.** A user with no rights ran 1,500 queries with a comment of 4 MB, and asked for a page of each at once. The coordinator passed 4 GiB. That is sure if unread pages
fill the user's allowance, so that the requests wait. One after the other, the same requests took 551 MiB.

**Cause.** A request reads its query's log, and holds it while it waits for room or for its turn to encode. Requests for one query share a copy, but nothing bounds the sum over
different queries: `--log-cache-bytes` counts only the cache.

**Fix.** In part. A request's user is charged for the log of an ended query (`hold_log`). If there is no room, the request lets go of the log, waits, and reads it again.
The logs of live queries are bounded by `--live-query-memory` already, so polls are not charged. A page that was fetched ahead no longer keeps its log for 20 s.
To keep only part of the log would not do: its columns and its inline pages can be large too.

The logs that are being read share 128 MiB, which counted each once, though it takes four times its size for a moment. It now counts that. The cache of logs made room only after dozens of insertions,
and now does so at once for a large log. A request for a profile is charged too.

Before that, on a release build, the test's coordinator passed its 1 GiB in two runs of two, and on five cores it peaked at 900 MiB, 550 above its level before the requests. After it, an unoptimized build peaked at 830, 440 above.
That is one run, and not the build that failed, so the bug stays open until the test passes steadily on a release build with many cores.

**Test.** `tests/known_issues/test_waiting_requests.py::test_requests_that_wait_for_room_do_not_fill_the_memory_with_their_logs`
