# A query can get nothing for a minute while some coordinators have lost the store and the catalog
Kind: promise. State: open.

**Found by** the simulator, with seeds 2146, 2631 and 2822 of `--writes --cut-off --mix coinciding`. The test suite runs that mix for the first 500 seeds.

**Showed.** `NoStarvation`: a query has had nothing for 40 or 60 s (L6). No seed breaks another promise. It has not been seen on real processes.

**Cause.** Not found yet. A guess is that the coordinators which are cut off keep winning the races to claim it.

**Fix.** None yet.

**Test.** `a_write_is_not_passed_over_while_some_coordinators_are_cut_off` in `crates/simulator/tests/known_issues.rs`
