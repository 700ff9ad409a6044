# A query failed for a file that only a spare output needed
Kind: promise. State: fixed.

**Found by** a review of the recovery from late losses.

**Showed.** While losses were frequent, a scan's lost output was made again ahead of need. Its file was gone, and the query failed with `SNAPSHOT_GONE` although nothing would have read that output.

**Cause.** Such an attempt's failure was judged like any other.

**Fix.** Spare outputs are [no longer made ahead of need](../../exchange.md#what-each-old-rule-gains).

**Test.** `crates/simulator/scenarios/spare-without-its-file.txt`
