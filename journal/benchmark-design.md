# A benchmark in which churn is not free

## The problem
The claim is a p95 under churn, as a ratio to calm. Many easy set-ups make that ratio look good for the wrong reason.

| trap | what the benchmark does |
|---|---|
| Survivors on the same machine inherit a dead worker's CPU. | Each worker is pinned to its own cores, and only its replacement gets them. |
| `kill -9` resets connections, so everyone learns at once. | A vanished node is unplugged from the bridge first. |
| The client knows which coordinators are alive, because it started them. | It asks the cluster once a second, and waits out its timeout on a dead one. |
| A closed loop slows its arrivals just when the engine is slow. | Arrivals are planned from the seed, and the clock starts at the planned time. |
| Three quarters of the queries are dashboards that never meet a fault. | Each class has its own p95, and the worst one is the result. |
| A short run happens to draw no fault, or no unwarned one. | Faults are stratified: one in each interval, and one vanishing in every five. |
| Checking answers steals CPU from the engine. | Answers are kept, exports as a digest, and checked afterwards. |

## A two-minute query on one disk
The long query has to run for minutes on data that fits beside two replicas of itself. I weighed three ways.

- **More data.** The query costs DuckDB 32 CPU seconds on 0.7 GB, with its hashing, so two minutes on 16 cores would take
  over 40 GB.
- **Multiply the rows** with a cross join. Shuffles then grow in step, to tens of gigabytes, and the benchmark would
  measure this machine's one disk under the S3 service.
- **More work for each row.** Chosen: three of its stages hash their rows `--rounds` times.

This has two biases, in opposite directions. More CPU for each shuffled byte makes saving outputs look cheaper than it is
for a pure join. And the planner cuts tasks by bytes, so more rounds make longer tasks, each of which costs more to lose
and is less likely to fit in a notice. Quote `--rounds` with any figure.

## How busy is 60%?
The rate cannot be a constant, since every gain in the engine would make the fleet idler and churn cheaper. At first the
benchmark derived it from each class's CPU on a warm, idle fleet, anew for each seed. The calm fleets came out 34 to 57%
busy. Now that only sets the pace of a trial, 200 queries of the mix itself, whose CPU time gives the rate. Two fleets
side by side guessed 2.20 and 2.34 queries a second, and their trials said 2.45 and 2.44. Aiming at 63%, to allow for work
that ends after the last arrival, five seeds were 53 to 64% busy. To compare two builds or a peer, fix `--rate`.

## One schedule, many machines
On real machines I wanted no controller: it would need a way to run commands on every machine, and would be one more
thing to fail. The schedule is a pure function of the profile, the fleet's size and the seed, over *slots* rather than
nodes. Each machine computes all of it and plays its own slots. Only `cascade` depends on what a query is doing; there
every machine watches the same query and ranks the candidates by the same hash.

## The yardstick leans against us
Our TPC figure is the first pass after a start, with cold caches, and our coordinator shares the workers' cores. A peer's
figure is the better of its passes. A gain that shows under those rules is real.
