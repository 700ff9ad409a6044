# Very rarely, a query gets nothing for minutes from an owner that has lost the store
Kind: promise. State: fixed.

**Found by** the simulator of `30fea0d4`, in seed 1117800971 with `--cut-off --writes`.

**Showed.** Two coordinators lost the store for good. One had taken a query over, whose tasks then sat on a new worker for 110 s without computing. That breaks
`starvation`.

**Cause.** The owner stopped sending shuffle locations to a worker whose attempts still waited for them.
1. The only worker vanished. On its replacement, three rebuilds waited for an input that was being restored, and came to count as stragglers.
2. The first worker was declared dead, so the owner searched the store for its outputs. A task that is sought and has no reliable attempt is deferred, and
   wants no input.
3. The restore ended during that wait. `take_patch` took a stage that is not wanted to have no readers, and forgot both the change and the worker.
4. The search became overdue and the input was wanted again, but only a launch makes a worker a reader. The one worker ran those tasks already, so none came.

The lost store only stretched the search from milliseconds to seconds. The first guess, that the owner should have handed the query over, was wrong.

**Fix.** When an attempt's task is no longer deferred, its worker gets the locations of every input that has forgotten it (`review_deferred_attempts`). With only
that change, the seed completes on `30fea0d4`. Keeping the readers in `take_patch` mends the seed too, but a stage also forgets them when it is released.

**Test.** `crates/simulator/scenarios/input-moves-during-a-search.txt`. It breaks `starvation` in 40 of 40 seeds without the fix, and in none with it. It replaces the
test of the seed, to which later changes to the simulator gave another history.
