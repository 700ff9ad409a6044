# Under heavy drains, some outputs are made again that would have been read or saved in time, which costs time
Kind: promise. State: open.

**Found by** judging in hindsight the reruns that the simulator's check [has come to excuse](recovery/faults-rare-needless-reruns.md).

**Showed.** Twelve seeds of `crates/simulator/scenarios/heavy-drains.txt` had 1,211 such outputs, where one run has about 2,100 reruns. Of those outputs 96 were saved after all, and for 534 every reader
finished before the deadline. The other 581 were lost while they were still wanted, so the earlier check, which called all of them needless, cannot simply come back.

**Cause.** An owner must decide at the notice, by a forecast of how long the readers will take (`Graph::wanted_for`). The check makes a like forecast, and so excuses the same errors.

**Fix.** None yet. To wait until the deadline is near would spare these reruns, and stall the readers of the other half. The check no longer divides the budget for uploads among all draining workers, idle ones too.

**Test.** `crates/simulator/known_issues/early-rebuilds-in-vain.txt`. Its figure `early_rebuilds_in_vain` is worked out once the queries have ended.
