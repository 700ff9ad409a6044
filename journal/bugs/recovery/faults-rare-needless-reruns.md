# A task can be run again though its output still exists, mostly under heavy drains, which costs time
Kind: promise. State: fixed.

**Found by** the simulator.

**Showed.** In three seeds of a million. It costs only time. They are 1083604399, 1087304644 with `--writes`, and 1088700737 with `--unread-bytes 2097152 --late-readers`.

**Cause.** The first is a false alarm. The output's upload ended just after the log had released its stage, so no successor was allowed to use it, and the store then lost an output that had been made from it. `check/rebuilds.rs` excuses that, and `check/rework.rs` does not. The others are not established. In the second, the task ran before any listing. In the third, a draining worker had said that it could not save it, though it had 4 s for 12 MB. A script with a small budget for uploads shows the same: the check takes every drain to have 5 MB/s.
So does `sim play crates/simulator/experiments/wide-terabyte.txt churn=large-fleet --seed 4` at `b14c1d34`: a worker had said that it might not save a piece of 26 MB, and was still uploading it when it was made again, 6 s before the deadline.

**Fix.** Those under heavy drains were false alarms, and the check is mended in three ways. It took every drain to have 5 MB/s, whatever its share of the budget. It took pieces for whole tasks
when it worked out how long a task takes. And it took a task for done once one piece was. The last two made an output's readers seem nearly finished, so that its rebuild seemed too early.

We first suspected the owner of keeping to a forecast that had changed, and had it take a rebuild back that had not begun. That changed nothing: the same 9 of 16 seeds failed, at the same attempts. It was undone.
With the mended check none of the 16 fails. The three old seeds pass at `71aa7ecf` with the old check too, so they show nothing either way, and the second was never explained.
In hindsight only half of the reruns that this excuses were needed, which is [an open bug](../faults-early-rebuilds-in-vain.md).

**Test.** `crates/simulator/scenarios/doomed-by-a-small-budget.txt`, `crates/simulator/scenarios/heavy-drains.txt`
