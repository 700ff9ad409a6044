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

## What it does not do
The first five waves are free, so a query whose every task is poison can still take down the whole fleet five times
before it slows. Other queries lose time, and no answers.
