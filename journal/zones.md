# A query has a home zone

## The problem
Spot capacity comes in pools, and a fleet wants those of several zones. But a gigabyte between zones costs $0.02, more than an hour of a spot core. Spread over three
zones, two thirds of a shuffle cross, so the 5 TB one would cost $67 on top of $22 for its cores.

## The options
| | verdict |
|---|---|
| Prefer a zone, and overflow when it has no room | Not built. Every query with more tasks than the zone has slots overflows, and those are the ones that cost. |
| Cross zones only through the store, which is free | Not built. It saves every shuffle whole, which [costs more than it can bear](insurance.md), and readers would make a request for each producer. |
| A cluster for each zone | Nothing to build, but a query would die with its zone. |
| **Keep a query in its zone, even if it must wait** | Chosen. |

It is only placement. Nothing is written to the ledger: a successor takes the zone where most of the query's workers are. No reader cares where a holder is. So losing
a zone is losing some workers, and no promise has a new case. The simulator's `--zones` makes each pool a zone, under all its mixes of faults.

## What it costs
A large query has a third of the fleet. Two things soften that. A stage whose first tasks have moved next to nothing may use every zone, since its traffic is
then worth less than a quarter of its cores. And a query that is [too large for its zone](#too-large-for-its-zone) spans them all.

We expected the long queries of a busy fleet to pay for that, and they did not: at 60% there are enough of them to fill all three zones. `mix.txt`, **simulated**, 200 workers, one seed:

| p95, seconds | dashboard | ad hoc | long | GB shuffled | between zones |
|---|---|---|---|---|---|
| One zone, calm | 0.37 | 9.7 | 131 | 2,425 | |
| Three zones, calm | 0.33 | 9.3 | 121 | 2,400 | 0 |
| One zone, `brief` | 0.37 | 9.8 | 124 | 2,427 | |
| Three zones, `brief` | 0.32 | 9.3 | 131 | 2,400 | 0 |

Spread at random, 1,600 GB would have crossed: $32, where the cores cost $1.19.

## Too large for its zone
At first a query left its zone only if it was an hour's work there, so no real query ever did. The wide query at SF1000 then has 21 of 64
workers. But to let every large query cross would cost the customer's month more than all its cores do, and on a busy fleet it buys
nothing. So there are now two limits: a minute's work if the other zones are idle, and an hour's if they are not.

| **simulated**, three zones, one seed | an hour, as before | a minute, if the others are idle |
|---|---|---|
| `wide-terabyte.txt`, seconds (178 with all workers in one zone) | 531 | 226 |
| Its GB between zones, and their price | 3; $0.06 | 426; $8.50 |
| `mix.txt`, which is 60% busy: p95 of dashboard, ad hoc and long | 0.38, 9.7, 126 | the same |
| Its GB between zones | 0 | 0 |

That query's cores cost $0.07, so its speed is dear: the traffic is over a hundred times that. It is the worst case, since it shuffles
every byte twice. An operator who would rather wait raises `--span-zones-after-seconds`. It does not reach 178 s because its first scan
alone is too small to leave the zone.

The first rule asked only whether the others were idle at the moment of a launch. In a fleet that was two thirds busy, four seeds of five
then crossed, since among hundreds of launches one meets an idle moment. They must now have been idle for three seconds.

## The default is an hour again
A customer who runs on spot machines does so for the bill. With a minute as the default, a lone wide query was 2.3 times as fast and 66 times as dear, and nobody had
asked for that. Ten minutes was considered: the customer's largest query is about half an hour's work for a zone, so it would still cross, and pay about $67 for traffic
(two thirds of 5 TB). So the default is an hour, idle or busy. The rule for idle zones stays for operators who lower the setting.

## What is still weak
- A query picks its zone by the load at its start, and stays. Two huge ones may pick the same.
- Each zone caches the hot tables for itself.
- A small zone gets only light stages, and `holdfast_wanted_workers` is one figure for all zones.
- A stage's first round of tasks is always at home, so on a fleet of a few workers even a short query is narrower than it could be.
