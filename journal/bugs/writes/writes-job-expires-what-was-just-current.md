# Automatic upkeep removed an idle table's last snapshot seconds after a `DELETE`
Kind: loss. State: fixed.

**Found by** asking what "keeps 7 days" means for a table that is written once a month.

**Showed.** A table with `auto_upkeep` had been idle for a month. After a mistaken `DELETE`, the next job expired the snapshot that had been current until then. Neither a rollback nor `FOR TIMESTAMP AS OF` yesterday
could bring the rows back, and their files went an hour later.

**Cause.** A snapshot's age counted from its commit, as it does in Iceberg's procedure. That is run once a night, and a job within seconds of the write.

**Fix.** For a job, the age counts from when the snapshot last ceased to be current, by the table's snapshot log. That keeps one snapshot more, and those that a rollback has left.

**Test.** `tests/test_auto_upkeep.py::test_a_delete_from_a_table_that_had_long_been_idle_can_be_rolled_back`
