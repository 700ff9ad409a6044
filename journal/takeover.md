# Takeover: ask the workers, and record almost nothing

## The problem
A 40-minute query outlives its coordinator one time in three. A successor should carry on within 1 s of a notice and 5 s
of silence, and run under a tenth of the tasks again.

## What the successor knows
| option | verdict |
|---|---|
| Only the SQL: start again | A loss would cost half the query on average, and published pages could not be matched. |
| Every task's events, in the ledger | A write before each launch and after each finish, and it is still stale: workers die too. |
| A standby that mirrors each owner | It is reclaimed as often as the owner, and the two need a protocol of their own. |
| **Decisions in the ledger, tasks from the workers** | Chosen. The others were not built. |

The log has the stages, the winners of volatile stages and the pages. The successor appends its claim, asks every worker
what it runs and holds, and adopts that. It waits 0.7 s for a silent worker and 3 s for one that is only slow, and
adopts later answers all the same. This is also how an owner catches up after a broken link, so the code runs every day.

Workers cannot speak for one that drained and left. So an owner records, at most once a second, what such workers saved.
What it had not recorded is made again.

## Who notices
Each coordinator rewrites a beat in the ledger twice a second. Beats go through the ledger and not between peers,
because an owner that cannot write there is of no use to its queries, however well it answers pings. There are three
paths:

| the owner | how the others learn | until the successor has adopted the running task |
|---|---|---|
| has a notice | It says so in its beat, and tells its peers to look now | 0.031 s (0.025 to 0.044) |
| is killed | Its beat is late and its port refuses a connection | 0.72 s (0.13 to 1.01) |
| goes silent | Its beat stands still for 2.5 s | 2.76 s (2.39 to 2.93) |

Median and range of five, on a busy 32-core machine with three coordinators and etcd (`scripts/bench takeover`). No task
ran again. That query has one task; `tests/faults/test_takeover.py` holds a join of many to the limit of a tenth.

Killing the owner halfway through a 21 s query of 332 tasks made it 1.00 times as long (quiet 32-core machine,
`scripts/bench hit`).

A wrong suspicion costs a takeover and nothing else, so 2.5 s can be much shorter than the 10 s after which a worker is
dead. Successors are ranked by a hash of the query, which spreads a dead owner's queries, and each waits a second longer
than the one before in case that one has gone too.

## What had to be mended
- **When etcd took no writes, every beat stood still**, and each coordinator took all the others for dead. Time in which a
  node's own beat did not move now counts against nobody (e1c2fd6).
- **A stale read could make a coordinator run one epoch twice**, and so give two attempts one name (9963a48).
- **Workers learn of a coordinator only from its peers**, so replacing all coordinators quickly could leave the fleet
  knowing none. A new one now says that it is ready only once the workers have found it, or after 3 s (a26d1e2).
