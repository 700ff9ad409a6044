# A query that kills its workers

## The problem
Losses use up no retry budget, because on a fleet that loses a worker every two seconds any count would fail honest
queries. But a task that aborts its process looks just like a machine that vanished. We met one while writing hostile SQL:
a sketch with 10^15 centroids failed an allocation, was launched again at once, and killed over 250 replacements in 45 s.
That function is now refused, but there will be others.

## Options
| option | |
|---|---|
| Fail a task after n unannounced losses | A retry budget again. A cascade is exactly n losses in a row, and must converge. |
| Run each task in a process of its own | The real cure, at the price of the shared caches and of millisecond tasks. |
| **Slow the query down** | Chosen. It is never wrong about an unlucky query, only late. |

A *strike* is the unannounced loss of an attempt that was launched after the previous strike, so a storm that takes 300
workers at once is one strike. Any finished task clears them. From the fifth, the query's launches are spaced by 0.5 s,
doubling up to 32 s, and the stall limit fails it with a retryable error in the end.

In the simulator's `poison` scenario, ten losses in a row take 67 s and the query then completes.

## That was not enough
An adversary's check killed 108 workers in 125 s with one window function. Its input was rebuilt after each loss, and each
rebuilt task cleared the strikes. Now only a task's first finish does. But the real gaps were two others.

Nearly every crash was for memory, and [those no longer happen](interrupts.md).

And a crash can be told from a reclaim after all. We first meant to give each worker a parent process that outlives it. But a
parent knows only that the worker died, and a kill for memory looks like a kill by an operator. The signal of a real crash goes to
the thread that caused it, and the other threads live until its handler returns. So the handler waits up to 2 s while the worker
names the attempt in its *last words*. No reclaim sends such a signal, so no storm blames a query.

On the first report the owner stops the stage's other attempts, and runs that task alone until it finishes. The third
report fails the query with `QUERY_CRASHES_WORKERS`.

## The first wave
If every task of a wide stage crashes at once, all their workers die before the first report arrives. No message can prevent that, which
leaves two cures. Starting each stage on three workers costs every query a round trip, and catches only what crashes at once. It was not built.

The other is to park the crashed thread and carry on, which we had first turned down: the process's memory may be damaged. But that
depends on the crash. Safe Rust crashes in two ways, by overflowing its stack and by panicking while it unwinds, and the handler can tell both: the
fault is at the stack's end, or the thread is panicking. After those, a thread that never runs again is as safe as one that is never scheduled. So they are
*contained*. On six workers, a query whose every task does either now fails by name and costs no worker.

What the thread holds stays held. A worker drains itself once that is a third of its memory for tasks, and the parked thread ends the process if
the driver stands still for 20 s, since it may hold a lock of the allocator's.

Each crash is an entry in the log, written before anything is launched again. So a successor goes on counting, and runs the same task alone.

## What it does not do
A wild pointer still ends the process, and one in every task at once takes the first wave. A parked thread that holds a lock which only other
tasks need leaves those to speculative attempts. A report that is made while the query has no owner is lost. A worker that is killed outright,
as by the kernel when `--memory` is more than the machine has, still says nothing, and then the query is only slowed.
