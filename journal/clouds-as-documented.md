# Notices and buckets, as the clouds document them

## The problem
Holdfast had never met a cloud, and its mocks knew only the happy path. Read against the clouds' documentation, and tried on mocks that follow it, it failed in these ways.

| case | before | now |
|---|---|---|
| Azure announces a move 7 days ahead | Each worker there exits within 2 s, all week | It works until 5 minutes before |
| GKE's server answers a new pod after 3 s | No zone for life | The worker joins, and links again with its zone |
| Four workers share Azure's 5 requests a second | 2 or 3 without a zone, 2 with a failing source | None, and the last hears a notice after 0.8 s |
| A drained worker is restarted four times on its machine | 5 reclaims | 1 |
| Auto Scaling terminates the machine | Not heard | A notice of 2 minutes |
| A file's KMS key is disabled | A retryable error after `--stall-seconds` | A final one after 1 s |
| A bucket is in a second region | A retryable error, for ever | Its rows, for one more request |

## Decisions
- **A node waits to join, and does not exit, on a machine with a notice.** Exiting would also keep it out, but a supervisor would restart it in a loop, and back off just when the freeze or reboot is over.
- **Maintenance counts from 5 minutes ahead.** Azure announces a freeze or reboot 15 minutes ahead. Draining then would idle the machine for a quarter of an hour to spare it 30 s.
- **Nodes on one machine find Azure's rate by backing off.** Pods share no file or port to agree on it. A throttled node slows by a quarter, and speeds up by 0.5% for each answer.
  In a model of an hour, five nodes are never throttled. Six are in 1% of their requests, eight in 2% and sixteen in 3%, and none goes more than 11 s without an answer.
  Sixteen were at first throttled in 10%. Speeding up five times more slowly gave 8%, and less jitter starved single nodes. Slowing at every throttle, and not only at the first of a run, gave 8%.
  With that, keeping the longest period without jitter for 120 answers gave 3%: the nodes settle into gaps of their own. The mean delay of a notice stayed at 2.5 s.
  The first try had no jitter, and five nodes shut out a sixth for good. Periods of whole seconds with rare jitter left one of sixteen unanswered for 40 s.
- **A 400 is final unless its code is known to pass.** A list of lasting codes would hold a query for five minutes on each code that it lacks. A 400 without S3's own code may be a gateway's, and stays an outage.
- **The region is followed in the transport**, by signing the request again. A client for each region would have needed a retry around every operation, streams included.
- **Express One Zone is chosen by the bucket's name**, as AWS's own clients do. `object_store` asks Amazon for the session even if an endpoint is set, so the transport redirects that too.

## The layout of keys was left as it is
S3 allows 3,500 writes and 5,500 reads a second to a partition of keys, and splits partitions only gradually. Our ids begin with the time, so running queries are neighbours
and may all be in one. The simulator gives each query its own by default, and `store-partitions=1` is the other extreme. This is the first minute of `day.txt`, with 2,500 workers, harsh churn and one seed:

| partitions | dashboards' p95 | ad hoc p95 | writes | reads |
|---|---|---|---|---|
| One for each query, on the build before | 0.56 s | 20.7 s | 27,406 | 2,170 |
| One for all | 0.52 s | 20.7 s | 27,680 | 2,068 |

That is an eighth of one partition's writes. A whole hour, in which long queries pile up, and the loss of a pool were not run, and may well need more.
A hash in front of each query's folder would spread the load. But the previous release must find pages in a shared store, and its collector would not know the new folders.
