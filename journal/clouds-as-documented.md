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
  In a model of an hour, five nodes are never throttled. Six are in 1% of their requests, eight in 3% and sixteen in 10%, and none goes more than 9 s without an answer.
  The first try had no jitter, and five nodes shut out a sixth for good. Periods of whole seconds with rare jitter left one of sixteen unanswered for 40 s.
- **A 400 is final unless its code is known to pass.** A list of lasting codes would hold a query for five minutes on each code that it lacks. A 400 without S3's own code may be a gateway's, and stays an outage.
- **The region is followed in the transport**, by signing the request again. A client for each region would have needed a retry around every operation, streams included.
- **Express One Zone is chosen by the bucket's name**, as AWS's own clients do. `object_store` asks Amazon for the session even if an endpoint is set, so the transport redirects that too.
