# Faults that coincide, and why 300,000 seeds missed them

## The problem
An independent check aimed two faults at once at real processes, in 214 runs. No row was wrong. But:

| faults | what happened |
|---|---|
| Every worker drained while no coordinator was up | They saved 75 outputs, and the query began again. It reported 0 tasks run again. |
| The owner killed, and one worker paused for 3 s | 72 to 75 of 97 tasks ran again. |
| One worker paused for 3 s, and nothing else | 81 to 86 of 90 tasks ran again. |
| A cancel just after the owner was lost | Its tasks ran for 303 s more. |
| Half a second without workers | Over half of the queue failed, later. |

On a chain of shuffles, losing a worker and the owner together ran 520 of 875 tasks again.

## Why the simulator had passed
It made such faults. It could not see what was wrong with the outcome.

1. **Its checker of rework excused them.** `rebuilds` forgives all that starts within 30 s of a pause or a cut, since
   either can make a sound worker look lost. So a pause excused any amount of work. And it counted a saved output only
   if the *same* owner had made it: the checker had the scheduler's own blind spot built in.
2. **It looked for leaks only at rest**, and allowed 400 s to get there. A worker gave up an orphan after 300 s.
3. **Its queries had nothing to lose.** Tasks took 1.5 s at most, so every one ended by itself, and a rollback was cheap.
4. **No seed lasted as long as the stall timeout**, which was always 300 s, so a mark that was never cleared did no harm.
5. **Its ledger was quick or down**, never steadily slow ([slow-ledger.md](slow-ledger.md)).

More seeds would have changed none of that.

## What changed in the simulator
A second mix of seeds has long queries, tasks that never end, a ledger of any speed, and pairs and triples of faults at
one instant or at a step of a takeover, a drain or a save. `slots` requires an ended query's tasks to stop within 15 s of
the last fault. `rework` lets a pause excuse only about what it is worth.

| of 2,000 such seeds | `slots` | `rework` | `errors` |
|---|---|---|---|
| The scheduler as it was (with an earlier draft of the mix) | 66 | 148 | 1 |
| Now, with only owners stopping tasks | 78 | | |
| Now, never looking in the store | | 177 | |
| Now, neither saving a choice for its stake nor waiting for it | | 26 | |
| Now (40,000 seeds) | 0 | 0 | 0 |

## What changed in the engine
**Finding saves.** The first idea was to record each save in the ledger before releasing its inputs. That cannot cover a
save that is made while there is no owner, and it would put the churn on the ledger. Instead a saved output ends with its
own report. A successor lists the query's folder once, and reads a report only where lineage finds that task missing.

**Waiting.** A rollback cannot be undone, so it waits for the store to be searched, and for a silent holder about as long as
the work at stake would take again. A choice is saved once a second of the fleet's work rests on it.

**Queries without an owner.** Whoever ends a query tells every worker. A worker asks about its orphans after 5 s, stops their
tasks after 30 s, and stops them at the time limit whatever it hears.

## What the new seeds found in the mended engine
- A checkpoint with nothing to write still reset the timer by which an idle owner finds out about a cancel.
- A query that was cancelled while it waited for admission was started all the same.
- A worker that was cut off from its owner saved an output and then died. Nobody looked. A dead worker's outputs are now leads.
- A report that was read just after another attempt had won was ruled out for good, and then that winner was lost.

Our first test of the third sabotage passed by luck: 1 seed of 2,000 caught it, and after an unrelated change none did. Faults at
random times seldom come late enough in a query. The mix now aims a pause at the second half of one that rests on a small volatile stage.

## The real reader
The simulator used to have an imitation of the shuffle's reader. It now runs the reader's own decisions, and reads some
partitions in halves, which only add up if both come from one attempt. That found no defect.

## A checker that had gone soft
The new mix has a stall timeout of 30 s, so some of its queries rightly fail with `NO_PROGRESS`. We let the checker excuse that
whenever the run's faults added up to 30 s, and an independent review saw that two kills would then excuse anything. It now wants
what it wanted before, one long outage of the store, or else a fleet that really had no worker for that long.

One seed in 40,000 then failed. A long task was lost near its start, its next attempt was doing well, and the query was given up because
no task had finished since the loss. With the defaults, one early reclaim could so fail any task of over five minutes. It now takes a
further loss, after the timeout, to give up.
