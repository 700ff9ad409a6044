# What real machines showed

The figures are in [scale-until-0.2.md](scale-until-0.2.md#real-machines). This is what we learnt in getting them.

## The control plane was not the problem
We expected 2,500 workers to break the coordinators first. They joined within seconds, and the first storm passed as it
had in the simulator. What real machines found was all in the data plane, which the simulator models most kindly: a
feedback loop in write-behind ([when-to-save](when-to-save.md)), cold caches ([cold-workers](cold-workers.md)), and the
three things below.

## A wide shuffle is bound by connections
To get a stage of about 2,000 tasks from 0.7 GB we set `--partition-bytes 512KiB`. The query then took 136 s, where it
takes about 9 s by default. A task of its widest stages ran 20 to 28 s for 0.1 to 0.2 s of CPU. On one machine we saw 46%
of the time in the kernel, 15% in user code, and 32,000 sockets in TIME_WAIT.

Each reader asks each holder once, and a worker keeps connections to only 64 peers, so nearly every request opened one:
some nine million, for a few hundred bytes each. With partitions of the default 64 MiB the same request carries about a hundred
times as much. We left it. The cures are to merge outputs on their way, or to share connections among the workers of a
machine, and both are new designs.

## A store that is too small collapses an open-loop load
Our first try at 100 workers never finished its warm-up: long queries took 190 s and dashboards 3 s, with no fault at all.
Every query completed. Eight small machines ran the store, but SeaweedFS had put nearly all the data on two of them, and
their logs were full of failed connections. A hundred cold caches, hedged reads and write-behind all leaned on those two.

We made the store larger, spread its volumes and halved the tables, and the same code was well. That mends the benchmark
and not the engine: nothing in it slows admission when the *store* is what is saturated. And a query that has been slowed
past 5 s saves its volatile outputs before they are read, so it then depends on the very store that slowed it.

## Speed-up is lost in the joins
With the data grown in step, the plain scans of TPC-H keep their time from 4 to 32 machines, and the queries with several
joins do not. A broadcast or a runtime filter grows with the data *and* goes to every worker. In one profile of q03 on 32
machines, a stage fetched 770 MB of them to produce 36 MB. The planner's cost model counts the rows that every worker must
build, but not the network, which is slow and costs CPU on these VMs. We have not tried charging for it, nor shown
how much of the loss is this and how much is cache misses, which also grow with the fleet. [Later we did](speed-up.md).

## Wrong guesses and mistakes
- We thought that a cluster was warm after one query of each kind. It takes a minute of the real load.
- We stopped the first calm run on 2,500 workers before its answers had been checked, and had to repeat it.
- We tried to lengthen the long query with 50 rounds of hashing, and our own limit on nesting refused it.
