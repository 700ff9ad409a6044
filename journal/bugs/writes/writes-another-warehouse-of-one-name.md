# A coordinator with another warehouse under the same name failed a committed `INSERT`, and its files were deleted
Kind: loss. State: fixed.

**Showed.** Two `up`s shared a ledger, each with its own `local`, and one took the other's write over.

**Cause.** An intent named its catalog only by name, so the wrong warehouse's refusal was taken for certain.

**Fix.** An intent has its warehouse's URL. Another warehouse changes nothing for it. If an earlier try may have been made, the write is offered to the other
coordinators, and ends with `COMMIT_UNKNOWN` if none has its warehouse within `--stall-seconds`. [The files were safe already](writes-restored-ledger-deletes-files.md).

**Cost.** Intents have a new member, `root`, which earlier releases ignore.

**Found by** a tester of operations.

**Test.** `crates/catalog/src/metastore/warehouse/tests/damage.rs::another_warehouse_of_the_same_name_gives_no_verdict_on_a_commit_in_doubt`
