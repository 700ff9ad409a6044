# A task can be run again though its output still exists, mostly under heavy drains, which costs time
Kind: promise. State: open.

**Found by** the simulator.

**Showed.** In three seeds of a million. It costs only time. They are 1083604399, 1087304644 with `--writes`, and 1088700737 with `--unread-bytes 2097152 --late-readers`.

**Cause.** The first is a false alarm. The output's upload ended just after the log had released its stage, so no successor was allowed to use it, and the store then lost an output that had been made from it. `check/rebuilds.rs` excuses that, and `check/rework.rs` does not. The others are not established. In the second, the task ran before any listing. In the third, a draining worker had said that it could not save it, though it had 4 s for 12 MB. A script with a small budget for uploads shows the same: the check takes every drain to have 5 MB/s.
So does `sim play crates/simulator/experiments/wide-terabyte.txt churn=large-fleet --seed 4` at `b14c1d34`: a worker had said that it might not save a piece of 26 MB, and was still uploading it when it was made again, 6 s before the deadline.

**Fix.** Not tried. A change to the scheduler may move these seeds without mending anything, and none of them fails any more. The script does.

Under heavy drains it is not rare: a script of 16 workers with large outputs tripped the checker on 24 of 61 seeds. The one that was traced was of this kind.

**Test.** `crates/simulator/tests/known_issues.rs::no_task_runs_again_while_its_output_would_do`
