# Outputs of a sound worker were made again because its link was full
Kind: promise. State: fixed.

**Found by** the calm run of [the largest query on one machine](../../bounded-recovery.md#the-largest-query-on-one-machine).

**Showed.** No worker went, and yet 88 outputs counted as lost, for 191 rebuilds. The answer was right.

**Cause.** Readers timed out on holders whose links were full. The owner asked those to save some 200 outputs, over the same links, and gave up each that was not saved within 5 s.

**Fix.** Such an output is given up only once its holder has saved nothing for 30 s, or a third of `--stall-seconds` if that is less. For a holder that is set aside it is still 5 s.

**Cost.** If a holder reaches neither a reader nor the store, and no probe singles it out, its outputs are made again 25 s later.

**Test.** `crates/simulator/scenarios/holder-saves-slowly.txt`
