# A dashboard cannot wait for a timeout

## The problem
When a worker and a coordinator vanished and another worker crawled during a burst of 1,200 dashboards, p95 was 1.2 s, or 4.4 times the calm burst's. A p95 forgives 60
queries. So it is not enough to find a fault soon: a silent node must stop *getting* queries before anybody knows that it is silent.

| fault | what it cost | now |
|---|---|---|
| A coordinator vanishes | The front door chose a peer at random, and gave a silent one up after 0.55 s. Half of all queries in that time waited. | It chooses the peer with the fewest unanswered. A silent one gets two or three. |
| A worker vanishes | Its tasks waited for it to be suspected, after 1.2 s. | Dashboards get speculative attempts after 0.5 s, which is one missed heartbeat. |
| A worker crawls | It got a task whenever it had a slot free and the data cached, for the seconds until it was set aside. | After two late reports in a row it is the last choice for 2 s (`scheduler/owner/health/monitor.rs`). |

A report is late by the time that its attempt spent neither queued nor running, against eight times the median. That leaves out the size of the task, the store and the worker's
load. At most a quarter of the fleet lags at once, since a coordinator that pauses finds everybody late.

## What we did not do
- Suspect a worker sooner for all queries. Suspicion also rebuilds its outputs, which for a long query may be minutes of work.
- Speculate on any dashboard that takes long. On a cold store most do, and a second attempt would fetch the same bytes again.
- Take a dashboard over from a silent owner sooner. The few that it had accepted still wait 2.5 s, as long queries do.

## The figures
In the simulator, the slowest dashboard beside a vanished worker takes 0.52 to 0.58 s, and 1.22 to 1.28 without this (`scenarios/dashboard-beside-silence.txt`).
[Real processes](speed-until-0.2.md#the-burst-with-three-faults) are in the documents.
