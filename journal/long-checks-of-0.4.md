# The hour-long and harsh checks of 0.4

## The problem
No hour-long or harsh run of [the independent check](independent-check.md) had passed since 0.3, and it knew nothing of this release's statements, sources and faults.

## What it has learnt
| subject | how it is judged |
|---|---|
| CSV and JSON | Against DuckDB's copy of the rows. One file is split within quotes, one folder grows, and one file is overwritten. |
| `UNLOAD` | PyArrow reads each place just after a statement completes, and again at the end. Three in ten places have two rivals. |
| Automatic upkeep | A job's snapshot must have the rows of the one before it. Nobody else compacts those tables, so a conflict with a job has no excuse. |
| Reuse beneath row filters | The guest's rules have `reuse = true`. Nothing counts how often that was used, as a viewer sees no figures. |
| `/v1/ready` | It is asked twice a second, and held against the siege in which one coordinator's store stalls. |
| Outages | etcd or the store goes for 25 to 30 s about every five minutes, and patient clients read by Trino's protocol meanwhile. |
| Slow workers | One sends 500 kB/s, loses a tenth of its packets, or runs for 30% of the time. |

The short form gets only the guest's reuse, so that it stays as quick and as steady. The new statements count towards none of the old floors, and no old rule or limit was changed.
Each lane of faults has a seed of its own, so a seed's earlier faults are all still there.
