# A worker that was refused the tables while it was alone was not set aside when others came
Kind: promise. State: fixed.

**Showed.** It was sent a task 18 s after its first refusal, though another worker had long since done the refused one. No query failed for it.

**Found by** the simulator: seed 71402568, with `--mix sick --cut-off --long-after-ms 0`.

**Cause.** Its examination had nobody to compare it with, so the files seemed unreadable to all, and were forgotten.

**Fix.** When a task succeeds, each worker that has refused it is examined on its files again.

**Cost.** Up to one more examination for each such task.

**Test.** `crates/simulator/scenarios/refused-while-alone.txt`
