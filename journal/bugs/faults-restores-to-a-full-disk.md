# Outputs are restored to a disk that has just evicted them, which costs time on a thin link
Kind: promise. State: open.

**Found by** the simulator's check of progress: 5 of 1,500 seeds with `--strained --slow --uneven --zones`, from 9200000. No answer was wrong.

**Showed.** One worker with a thin link and a disk for three outputs had not ended its queries after 290 s. Its tasks were still finishing.

**Cause.** The worker evicts its outputs, and their owner has them restored. If there is no other worker, or 30 s have passed, that is to the same one. The downloads take the link from
the tasks, and most are then dropped for want of room. Those that fit fill the disk, so the next task fails as it ends. The test's query takes 265 s, and 192 s without restores.

**Fix.** None yet. Sending readers to the store at once when every worker has just failed a restore mended one seed of the five. A worker should say how much room it has.

**Workaround.** Give workers disks that hold their share of the largest shuffle.

**Test.** `crates/simulator/tests/known_issues.rs::evicted_outputs_are_not_restored_to_the_same_disk`
