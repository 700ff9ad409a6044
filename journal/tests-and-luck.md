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
