# Each statement on a warehouse on a disk read the names of all the records of its log
Kind: hang. State: fixed.

**Found by** the fixer of [the same for a bucket](growth-each-statement-lists-the-log.md).

**Showed.** From reading only.

**Cause.** A disk cannot list a folder from some name on.

**Fix.** After a listing that agrees with the log, one look for each 1,000 records does without. Such a look asks for the last record and for the heads of its own history by name.
So a look reads 1,000 names at most, on average. A folder of their own for the heads would be exact, but earlier releases would not find them there.

**Cost.** In a log of N thousand records, a stray head of another history is noticed up to N looks later. A lost or replaced end of the log is still noticed at once.

**Test.** `crates/catalog/src/metastore/warehouse/log.rs::a_long_log_on_a_disk_is_listed_only_now_and_then_and_damage_still_shows`.
