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

## The runs
The check asks for 16 cores of its own, and no run had them. "Own" means ten reserved cores, which a run kept about 85% busy. "Shared" means six more, on a machine whose load was 100 to 1,100.
All but the first two and the short run had `GOGC=400`, to spare etcd and SeaweedFS some CPU time. Earlier harsh runs had 600 s of churn. Four of these had less, for want of time, and all had the eight sieges.

**No long or harsh run passed. In none that was judged was a row wrong or lost, and each caught every forgery that it tried.**

| build | form | seed | seconds | cores | queries | faults | verdict |
|---|---|---:|---:|---|---:|---:|---|
| `8595d071` | harsh, before its lessons | 64637 | 600 | own, beside a build and then the next hour | 4,935 | 534 | **Failed**, 37: 25 over 180 s, 11 late in sieges, one audit log unread |
| `8595d071` | full, a trial | 2 | 180 | shared | 871 | 120 | **Failed** three of the new floors, which were then set anew. The tables with upkeep got two more writers. |
| `8595d071` | full | 74001 | 970 of 3,600 | own and shared, beside the harsh run | | | **Stopped** with 51 over 180 s, and not judged. Two runs at once are not sound. |
| `8595d071` | full | 74001 | 3,600 | own | 18,905 | 2,538 | **Failed**, 212: see below |
| `8595d071` | short | 1 | 90 | shared | 655 | 56 | Passed |
| `8595d071` | harsh | 47002 | 180 | shared | 2,560 | 163 | **Failed**, 110: 23 over 180 s, 83 late in sieges, 4 floors |
| `cc3c9122` | harsh | 50901 | 180 | shared | 2,511 | 173 | **Failed**, 66: 3 over 180 s, 56 late in sieges, 7 floors |
| `cc3c9122` | harsh | 61733 | 120 | shared | 2,488 | 117 | **Failed**, 46: 5 over 180 s, 32 late in sieges, 9 floors. One of those is the lane of outages, which does not fit in 120 s. |
| `cc3c9122` | harsh | 74002 | 180 | own, at first beside the hour's judge | 3,237 | 156 | **Failed**, 12: 2 over 180 s, 10 late in sieges |

Four more short runs, of the check before its lessons, asked whether the engine had become slower. They alternated on the shared cores, and all passed.
`e79e07d1` completed 509 and 465 queries, and `8595d071` 563 and 411, so they show no difference.

### The hour
| violations | cause |
|---|---|
| 143 queries had not expired after 690 s | The check's. [The ledger's clock stands still](../docs/internals/ledger.md#the-ledgers-clock) while etcd is away, and the 90 s of slack did not allow for the new outages. The limit now grows by just those, and none of the 143 passes it. |
| 3 queries were "lost", which counts twice | The check's. Trino's protocol refuses a submission after 20 s of overload, and no client had waited that long before. The audit log has all three as refused. Such an error now counts as a refusal, but only after 20 s. |
| 59 statements took over 180 s | All completed later. 27 had met one of the new outages, 28 were the heaviest join, and 7 were expiries. The four that were traced had 12 to 20 takeovers, and the joins among them also met damaged spill files. |
| 50 compactions of 60, and 217 expired snapshots of 300 | Too few statements ended. |
| 2 denied writes failed with `LEDGER_UNAVAILABLE` | [A coordinator that has started in an outage does not hold a write](bugs/clients-new-coordinator-does-not-wait.md). That is open. |

The two mended rules were tried on the stories that had broken a promise, and not in a new run.

The cluster had a standing backlog. The shortest query goes first, so the heaviest wait while their owners and outputs are lost again and again. It ended half as many queries as the hour that once passed on 16 cores.
That points to a lack of CPU time, with the new outages and load on top, and does not prove it.

### The sieges
- **Expiries.** [The check of other tables was slow](bugs/writes/writes-check-of-other-tables-is-slow.md). On the own cores an expiry's median fell from 23 to 8 s in the warehouse, and from 15 to 6 s through REST, and none was late.
  The later run had less churn, and so fewer tables, which makes that an upper bound on the gain. On the shared cores some expiries were still late.
- **Bursts of changes** [commit one by one](bugs/writes-changes-commit-one-by-one.md). That is open. It made six statements late with seed 64637, and two with 74002, whose two statements over 180 s were of such a burst too.
  Taking turns at the warehouse's log within a coordinator was weighed. It would save requests, but leave a table its same share of the commits, so it was not built.
- **The attacker's siege** [still slows others](bugs/security-siege-slows-other-users.md): two statements with seed 64637, and seven with 74002.
- **A statement that is sent just before a siege** is held to the limit of the one before. So two expiries with seed 64637 were late, whose owners had then lost the store or the catalog. The rule was left as it is.
- **Not explained:** with seed 64637, a creation through REST that lost its race took 47 s, and one read of the audit log lasted into the next siege. With 74002, a creation's commit could not reach the store for 34 s. The shared cores' late statements were not traced.

## The runs that 0.3's manual listed
Seeds 47201, 47002, 50901, 61733, 81004 and 81005 are in [the earlier entry](checking-changes-of-rows.md). Seed 71003 ran for an hour on `a645a251` and **failed**, with 16 violations and no wrong row:
15 from [a cancel's refusal](bugs/writes/writes-cancel-refuses-its-own-write.md), and one [unused file](bugs/writes/writes-late-file-outlasts-failed-sweeps.md).
