# Upgrading without losing a query

## The problem
Two releases may hash a key to different partitions or read a plan differently. In one query that is a wrong answer
with no error. But in a fleet that replaces a worker every few seconds, a new image starts mixing with the old at once.

## Options
| option | verdict |
|---|---|
| Keep every format compatible | Plans are DataFusion's encoding, which promises nothing between its releases. Not built. |
| Stop everything, and plan live queries again | A query that has published pages cannot start over. Not built. |
| **Two fleets on one ledger** | Chosen. |

One number, `ENGINE_VERSION`, is in the name of a link's protocol, in the path of each call between coordinators, in
each acceptance, and in the seed of each output's checksum. So nodes of two versions cannot exchange a message, and a
block that crossed anyway would read as damaged. No scheduling code knows of versions at all.

The upgrade needed no mechanism of its own either. A coordinator with a notice waits for a peer of its version to take
its queries. If all old coordinators get a long notice, no peer will, so each finishes what it has and exits.
`tests/test_upgrade.py` does that under load, and checks from each query's profile that its workers were its owner's kind.

## What went wrong
- **Pages had the version in their checksum too**, as they shared code with outputs. A new coordinator would have taken
  every result from before the upgrade for damaged. Pages now have a name without a version (`782035c`).
- **A worker was "ready" before any coordinator had let it in.** Kubernetes would have rolled out a wrong secret or a new
  version to the whole pool, and retired each working pod for one that could do nothing. `/v1/health` must answer without
  a coordinator, or it would be no liveness probe, so readiness now asks `/v1/linked`.

## What is not shown
The test's "new version" is the same source with another number. It shows the procedure and the separation. It does not
show that a future release reads this one's ledger, and nothing enforces that: log entries and pages are read by every
version, so their encoding may gain new variants at the end, and must not otherwise change.
