# While the store was full, one user could use up the ledger's overflow
Kind: hang. State: fixed.

**Found by** a reviewer of the earlier fixes.

**Showed.** By reading, in [full-store](../../full-store.md). After 512 records of one user, those of all others waited for the store.

**Cause.** The overflow had one limit, for all.

**Fix.** Each value says whose it is, and a user may take half of what the others leave.

**Cost.** A user who is alone has 128 MiB of it, not 256. New: an empty key beside each value, which goes with it under an earlier release too.

**Test.** `crates/ledger/tests/contract/queries.rs::one_user_cannot_use_up_the_overflow`
