# A statement that a warehouse denied never ended if its owner was reclaimed meanwhile
Kind: hang. State: fixed.

**Showed.** In a bucket that may only be read, `DROP TABLE` stayed `committing` after its owner's notice, and could not be cancelled.
The table was dropped once somebody made the bucket writable.

**Found by** a tester of the coordinator's fixes.

**Cause.** Since [another fix](promises-refused-owner-fails-rest-write.md), a denial went round all the coordinators, for about 4 s each.
A takeover in that time leaves the commit in doubt, which only a record in the warehouse can settle.

**Fix.** The owner asks again after 0.1 s, and believes the second denial, unless [a peer can write there](../recovery/promises-bucket-refuses-one-coordinator.md).

**Cost.** If an owner is lost in the very midst of its try, the statement waits as before, since its request is unaccounted for.

**Test.** `tests/faults/test_handovers.py::test_a_warehouse_that_may_only_be_read_fails_a_write_without_a_change_of_owner`
