# Not waiting on a coordinator that has gone silent

A request for a page may rightly take 5 s, so our clients gave every request 8 s before they tried another coordinator. And a stable
coordinator that passed a query to a peer which had just vanished waited until that peer was suspect.

Shorter timeouts would give up on coordinators that are only planning or waiting. So the timeouts stay, and a request that takes a
while makes its sender ask `/v1/health`, which a busy coordinator answers and a vanished one does not. Every request may be repeated
elsewhere, so a wrong guess costs little.

| one run each, on a busy 32-core machine | before | now |
|---|---|---|
| `SELECT 1` through a stable coordinator whose only peer has just vanished | 1.62 s | 0.62 s |
| The shell, when the first of its two coordinators has vanished | over 8 s | not timed; it gives up on it after 1 s |

The queries that the vanished coordinator owned still wait `--takeover-after-ms`.
