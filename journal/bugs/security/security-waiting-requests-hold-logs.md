# One user could run a coordinator out of memory by requesting pages of over a thousand queries at once, each with megabytes of SQL
Kind: crash. State: fixed.

**Found by** an attacker.

**Showed.** A user with no rights ran 1,500 queries with a comment of 4 MB, and asked for a page of each at once. The coordinator passed 4 GiB. That is sure if unread pages
fill the user's allowance, so that the requests wait. One after the other, the same requests took 551 MiB.

**Cause.** A request reads its query's log, and holds it while it waits for room or for its turn to encode. Requests for one query share a copy, but nothing bounds the sum over
different queries: `--log-cache-bytes` counts only the cache.

**Fix.** A request's user is charged for the log of an ended query (`hold_log`). If there is no room, the request lets go of the log, waits, and reads it again.
The logs of live queries are bounded by `--live-query-memory` already, so polls are not charged. A page that was fetched ahead no longer keeps its log for 20 s.
To keep only part of the log would not do: its columns and its inline pages can be large too.

The logs that are being read share 128 MiB, which counted each once, though it takes four times its size for a moment. It now counts that. The cache of logs made room only after dozens of insertions,
and now does so at once for a large log. A request for a profile is charged too.

These are the coordinator's peaks, in a release build on 32 busy cores:

| `--memory` | queries, with 4 MB of SQL each | before the requests | with them |
|---|---|---|---|
| 8 GiB | 400 | 363 MiB | 925 MiB |
| 8 GiB | 1,500 | 614 MiB | 1,209 MiB |
| 1 GiB | 1,500 | 588 MiB | 833 MiB |

The test used to kill, at 1 GiB, a coordinator whose allowances were those of 8 GiB. It passed four times of four, but too narrowly. It now gives the coordinator the `--memory` that it
would find on such a machine, and pages that fill that allowance.

**Test.** `tests/test_waiting_requests.py`
