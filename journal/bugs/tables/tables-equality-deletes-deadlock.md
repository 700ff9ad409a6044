# A scan could hang if another failed or was cancelled while it loaded their shared equality deletes
Kind: hang. State: fixed.

**Showed.** Found by reading, and then shown by its test. It came with the fix of tables-03, and held up every later scan of those deletes on the worker.

**Cause.** A read that is abandoned leaves the shared table empty. A scan that then found nothing in it kept its lock for reading, and
waited for the lock for writing.

**Fix.** It keeps only a table that covers some of its files. Its next is then that of an older file, so locks are taken in one order.

**Test.** `crates/scan/src/deletes.rs::a_table_that_another_read_leaves_empty_is_filled_again`
