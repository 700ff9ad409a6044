# Very rarely, a query gets nothing for minutes from an owner that has lost the store
Kind: promise. State: open.

**Found by** the simulator, in seed 1117800971 with `--cut-off --writes`.

**Showed.** Two coordinators lost the store for good. One had taken a query over, whose tasks then sat on a new worker for 110 s without computing. That breaks
`starvation`.

**Cause.** Not established. The owner's searches of the store kept failing, and it did not hand the query over.

**Fix.** Not tried. Stop a coordinator that has lost the store.

**Test.** `crates/simulator/tests/known_issues.rs::a_query_does_not_wait_on_an_owner_that_has_lost_the_store`
