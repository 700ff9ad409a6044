# A grouping or join by the key that orders many small files runs in very few tasks, which costs time
Kind: promise. State: open.

**Found by** `scripts/bench huge-catalog --parts small-files`.

**Showed.** A grouping of 10,000 small files by their partition had 3 tasks on 32 cores, and took 27 s. With reuse on it is cut like any scan, and one run on a busy machine had 129 tasks and took 5.7 s.

**Cause.** A co-located grouping or join is cut by stored bytes alone (`divide` in `planner/src/stages/key_ranges.rs`). Other scans also count the cost of opening each file.

**Fix.** Not tried: give `divide` the weights of `Sizing::weights`.

**Workaround.** Compact the table.

**Test.** `tests/known_issues/test_speed.py`
