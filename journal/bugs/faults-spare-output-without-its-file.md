# A query failed for a file that only a spare output needed
Kind: promise. State: fixed.

**Found by** a review of the recovery from late losses.

**Showed.** While losses were frequent, a scan's lost output was made again ahead of need. Its file was gone, and the query failed with `SNAPSHOT_GONE` although nothing would have read that output.

**Cause.** Such an attempt's failure was judged like any other.

**Fix.** The first failure in a stage that may be running ahead of need ends all such work for the query, and does not count. A task that is really needed runs again, and is judged then.

**Test.** `crates/simulator/scenarios/spare-without-its-file.txt`
