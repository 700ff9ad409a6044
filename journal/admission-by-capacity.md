# Admission by capacity, and turns in a crowd

## The problem
With forty analysts sending five times the capacity, half as many queries finished as at the capacity, and a third of the clients had neither rows nor a refusal
after a minute. After an outage of the store, `Retry-After` was 600 s for a backlog that went in 4. [The earlier design](admission.md) had three causes:

- **Every user had a part of the window on every coordinator**, and a part is at least one attempt. Forty users on five coordinators kept about 400 queries half done on five cores.
- **The rate was whatever had been served lately.** That is the load on an idle fleet, and a trickle in an outage. So nobody could be refused for 15 s, and then the rate could be anything.
- **The limits were 60 and 120 s**, so even a query that was rightly accepted outlasted its client.

## The design
`capacity.rs` keeps one estimate of the fleet, and refusals, `Retry-After` and the wanted cores read it. A slot does a second of work each second until a saturated fleet shows
otherwise. Seconds of an outage teach nothing, and earn as many seconds without refusals. With a rate that is known from the start, a query can be refused from the first moment.

A burst cannot be told from a flood's beginning, so both may queue for 45 s. After 30 s of more work than the fleet can do, the limit falls to 10 or 20 s, as in CoDel.
One low limit would refuse the hourly burst on a small fleet, and one high limit would make every query of a lasting overload wait for 45 s. This gives up the promise that a burst of any size is accepted.

Without the 15 s, a wrong forecast would refuse queries at once. Bytes overstate a cached scan many times, and understate a join. So a query without a history is taken for what other new queries
of its class needed for about as many bytes.

## What was tried
The simulator, 5 workers of one core and 5 coordinators, 40 users with skewed traffic for 30 s, beside a dashboard. At the capacity, 165 queries finish. One seed each.

| | finished at 5x | at 10x | most started at once, 10x | |
|---|---|---|---|---|
| Before | 86 | 78 | 460 | |
| Users take turns | 163 | - | - | At 10x a user's oldest query had nothing for 20 s, and the starvation check failed |
| And each user's oldest query in the cluster starts at once | 150 | 144 | 87 | Forty more are always half done |
| **And it starts after 10 s** | **165** | **164** | 72 | |

With one user, the old code lost nothing either: 177 and 178. So the throughput is the turns' doing, and not the refusals'. The dashboard's p95 was 0.17 to 0.19 s in every row.

- Turns first doubled the scheduler's time in a burst from 300 users, since each round went through the whole line: 7.5 s against 3.7 s, unoptimized. Looking only at its head between ticks made that 2.2 s.
- A mean that gave each second 30% put `Retry-After` at 42 s where 29 s was right. It now gives 40% at first, and 10% after a while.
- A lower `--max-running-adhoc` was not built. A count fits no fleet, and a small query would wait behind large ones.

## What it gets wrong
- Others' later queries get their equal parts, so at 10x the p95 of those accepted was 67 s, and not 45. [It is now 57 s](elastic-day.md#overload).
- A flood from thousands of users with one query each still starts them all after 10 s. Only the refusals bound that.
- Until a first new query of its size has completed, queued ones are judged by their bytes. Admission and the wanted cores are late by that long.
- A query that waits in the ledger or the coordinator saturates no worker. Those limits are left to `--max-queued` and the ledger's pace.
