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

We meant also to give short queries an earlier timeout for a silent *worker*. But a worker that stops answering soon looks the busiest, and gets no
more tasks. In a **simulated** burst of 1,200 dashboards on 16 workers (`experiments/burst.txt`, medians of five seeds), a worker and an
owner that vanish at its peak take p95 from 0.237 s to 0.247 s, so it was not built. The few that are hit do wait: the slowest took 2.7 s.
