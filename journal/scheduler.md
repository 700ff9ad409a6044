# The scheduler works from facts, and has no recovery mode

## The problem
At 10% of 2,500 workers in ten minutes, a worker goes every 2.3 seconds. A scheduler that notices a loss, enters a
repair state and later leaves it would spend its life in that state, and its bugs would be in the transitions: a second
loss during a repair, a takeover during the second loss.

## Options
1. **Edge-triggered.** Each event has a handler that works out its consequences: "worker lost, so reset these tasks, so
   pause those stages". Cheap for each event, but every pair of events is a case to think about.
2. **Level-triggered.** Events only change facts (this output has no holder any more). One function then derives what
   must run from the facts as they stand. It costs a pass over the query's tasks for each batch of losses.

We chose the second, and kept the one common event, a task finishing, incremental. The rule is one sentence: a task is
*missing* if its output is wanted and not available, and a missing task wants what it reads. A first run, a backup for a
silent worker, a rebuild five stages deep and the first moments after a takeover all come out of that sentence
(`owner/query/graph/lineage.rs`). So does "rebuild each output once, however many readers want it": readers never ask for a
rebuild, they only report facts.

## The same idea on the wire
Messages between a coordinator and a worker are numbered within a session. There is no retransmission: a gap ends the
session, and the next one starts with the owner asking the worker for everything that it has. That is also what a new
owner does after a takeover, so a broken link and a dead coordinator share one code path, and the rare case is exercised
by the common one.

## Suspicion is separate from death
After 1.2 s of silence, or at once when its link closes, a worker is *suspect*: its attempts and outputs stop counting
as reliable, and the rule above starts backups. If it comes back, the facts change again and the backups are cancelled.
Death, at 10 s, only makes that final. No timeout bears on correctness, so the first can be short.

## Readers that wait
A reader whose input is being rebuilt keeps its progress and its memory but gives up its slot. We first meant to let any
task use the freed slot, and saw the deadlock on paper: the owner fills the freed slots with more readers, which block in
turn, until the rebuild has no room. So only a task upstream of a running one gets credit for blocked slots.
