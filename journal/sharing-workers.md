# Coordinators push tasks; workers do not pull

## The question
All coordinators share all workers, and none knows what the others have just sent. Either each **pushes** into the slots
that it believes to be free, on news that may be 300 ms old, or workers **pull**: a coordinator leaves probes with
several workers, and a worker asks for a task only when it has a free slot, as in Sparrow.

## Both were built
Pulling is commit `80c9231`, reverted in `91b948c`, with two probes for each task. Neither side shares cores here (see
below). **Simulated**: `experiments/mix.txt`, 200 workers about 55% busy, p95 in seconds, medians of three seeds.

| coordinators | | dashboard | ad hoc | long | ad hoc under `harsh` |
|---|---|---|---|---|---|
| 1 | push | 0.354 | 9.4 | 76 | 10.4 |
| | pull | 0.346 | 8.7 | 77 | 9.9 |
| 4 | push | 0.376 | 9.9 | 77 | 13.5 |
| | pull | 0.349 | 14.4 | 76 | 15.1 |
| 16 | push | 0.411 | 11.2 | 79 | 15.4 |
| | pull | 0.352 | 18.8 | 74 | 19.3 |

With real processes, pushing schedules 24,666 tasks a second on one coordinator and 76,317 on four (a quiet 32-core
machine). I have no such figure for pulling: `scripts/bench task-rate --set probes-per-task=2` on that commit had not
finished after 100 s on a busy machine, where pushing had, and I did not find out why. The choice rests on the table.

## Why push
Stale news does cost something: with 16 coordinators, pushed dashboards are 17% slower than pulled ones. But pulled ad hoc
queries are 68% slower. A worker answers probes in their order and does not know what is behind them, so a short query's
probes wait behind those of another coordinator's long one. A pushed task is a real task, and the worker's queue puts the
query that has had the least first. Probes could carry priorities too, but then they are pushed tasks without a body.
One probe for each task was worse still: 30 s for ad hoc queries with 16 coordinators, on one seed.

Pulling also puts a round trip and two more messages before every task, and takes away the choice of a worker whose cache
has the data.

## A wrong first reading, and what it led to
The first table had pulling ahead nearly everywhere: dashboards 0.35 s against 0.53 s. But the experiment had also
switched off *sharing*, by which a query that finds every slot taken may put a task beside another query's. A control
run showed that most of the gain came from that, and none of it needed pulling.

Sharing is meant to keep a short query from waiting for a long one's task to end. The long queries were using it too,
against each other, so that every core had two tasks and a short query waited as before, among tasks at half speed.

| who may share | ad hoc p95, 8 workers | ad hoc p95, 200 workers |
|---|---|---|
| Every query | 17.7 | 15.0 |
| None | 25.0 | 9.9 |
| One that has had under 1 s of every slot | 22.1 | 11.7 |
| **Under 4 s, and not for a stage with a backlog** | 11.2 | 12.1 |

The long class did not move. A half-second query beside two long ones now takes 1.4 s at worst, and took 19 s
(`scenarios/short-beside-long.txt`). On the large fleet no sharing at all is better still, since a slot comes free every
few milliseconds. I kept one rule for both, because real tasks wait for the store more than simulated ones do, and that
favours sharing. The 4 s was picked from these runs alone.

This was not enough with several coordinators. The rule of 4 s has given way to [a background](background.md).
