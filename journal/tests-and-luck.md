# Keeping a busy machine out of the tests' verdicts

## The problem
A reading of the tests found sleeps that stood for events, bounds on wall time, and failure detectors that take 1.2 s of silence for a fault.

## What replaced what
| was | is |
|---|---|
| A sleep while the scheduler counts time | The query's age by its owner's count, which is the sum of its `waits` |
| 3 s for launches to reach the ledger | Two more appends, since the first may have been drawn up earlier. That takes about 11 s. |
| "Answered within 3 s" or "within 0.9 s" | Answered before any stuck statement is, or before any stranger is evicted |
| Who had finished when the client looked | The times of the endings in the statuses |
| A second with little CPU time | Also that no thread wants a core, since a starved one gets little too |
| A mean cost since the start | The exact cost between two samples of a fleet of one core |

Bounds on CPU time stay, as load hardly stretches it. So do sleeps that are the length of a pause.
A coordinator must still wake within 2 s of its replacement's start for the clock to be hurried. A test that misses that window passes without
showing anything, and nothing outside a node can hold its clock.

`stages_ms` is what is left of a task's time, so it includes time for which the kernel kept the task off a core. No test may bound it on a busy machine.

## Failure detectors
Most tests now suspect a worker after 9 s, and replace an owner after 30 s. A killed node is noticed by its connections, so those tests take no longer.
Timeouts of hours would hang a new test that freezes a node, where these only slow it. Tests that make nodes silent keep the defaults, because those are what they test.

## An owner with nothing to leave behind
`test_nodes_go_in_every_way_under_load` once gave twelve coordinators in a row a notice without a takeover. Their logs show why: seven ended no query
after the notice, and five ended theirs within 70 ms of it. In three of those a peer had begun to claim the query, and lost to its ending. The test assumed
that three losses in four leave a query behind.

The first mend froze the workers for 0.6 s around each loss from the fifth on. An independent review found that less strict. The old test passed only after a takeover beside running workers,
for each kind of loss. The mended one could pass on a takeover while they all stood still, which at one hit in four is a third of the cases. On a busy machine the freeze could also last until
the workers were suspected, and so supply the wasted work that the test ends by asserting.

The freeze is gone. Each loss now strikes a coordinator that is seen to own a running query, where it struck the oldest one. The load, the twelve losses and the assertions are those of the old test.
In one run of the file, 18 of 19 losses led to a takeover. A reviewer found this second mend as strict.

## Races that whole runs met
Each cause was shown by making the old test fail on purpose, unless the row says otherwise.

| test | cause | mend |
|---|---|---|
| A burst is not refused (`test_sharing.py`) | It took a query's cost from the cheapest of three runs, and the worker to have a whole core. With one busy neighbour the first refusal came, rightly, at query 259 and not after 500. | The burst lasts until it is refused. The wait that it is told must be the burst's limit, and must agree with the measured work and pace. |
| A cancel wins before the commit (`test_write_faults.py`) | The collector's record of an earlier, failed write sprang the trap | The trap looks for the query's id |
| Views share one budget (`test_planning_limits.py`) | Each view takes 2 s to plan, and 12 s at a load of 190. The deadline is 30 s of wall time. A neighbouring test failed with that message. | The coordinator gets its core |
| No reader starts over (`test_cascade.py`) | The readers of a starved worker are rightly raced | The workers get their cores |
| A lost broadcast (`test_broadcasts.py`) | It chose the producer before there was one, and killed a bystander. The log of a failed run shows that. | It finds a relay first |
| A filter of volatile keys (`test_bloom_filters.py`) | After 5 s the keys are saved, so that nothing is rolled back | The store refuses writes until the loss |
| Logs are compared (`test_old_disks.py`) | The engine's: a slow first look used up `--wait-for-all-seconds`, so no logs were compared | The wait begins when the member has shown its log |
| Queues that tests fill (read, not shown) | The engine's: with `--max-running-adhoc 0` a queue was always offered to peers | Only if a query is stuck |

The first guess for the broadcast was the filter's cause. Keeping it from being saved changed nothing.
Two exact counts of requests now allow for the hedges that the node reports, and `Path.glob` passes over a folder that has just been removed.
At loads of 500 to 600 on 22 cores, tests that wait for a number of queries run out of time while the queries go on ending. Those were left as they are.

## A test that passed by a bug
test_bursts' test of a stable coordinator whose ledger is behind failed once `--max-running-adhoc 0` stopped offering the queue to peers.
Until then the "full" coordinator had been emptied by the idle one, and had accepted the test's reads. So the path under test never ran.
All its reads were sent before the ledger counted as behind, or after the writes had given up. They are now sent all along, and the assertions are the same.

## Tests that needed a slow machine
Two tests of test_reuse_for_viewers passed under load, and failed every time on an idle machine. There they ended within 0.2 s of the cluster's start, when no shared entry is found yet.
We think that the coordinator has no list of homes until then. Ann was served by her own partial results, which the tests took for the shared ones.
Each now tries a query that Bob has never asked, until Ann's work serves him. With `--reuse account`, neither passed in 11 s; they need one.
