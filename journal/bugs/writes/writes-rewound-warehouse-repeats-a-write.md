# After a warehouse was restored, a running `INSERT` was committed once for each lost record, and once more
Kind: wrong. State: fixed.

**Showed.** With three records lost, the table had its rows four times.

**Cause.** A commit looked for its receipt only above the position at which it was planned. In the rewound log its own records lay below that.

**Fix.** An intent also has the token at that position. If the log has another there, or none, all of it is searched.

**Cost.** Intents have a new member, `previous`, which earlier releases ignore. A commit that was taken over may read one more record.

**Found by** a tester of operations.

**Test.** `crates/catalog/src/metastore/warehouse/tests/damage.rs::a_write_that_was_planned_before_its_log_was_rewound_is_made_once`
