# A partial result kept only one copy if one of its workers vanished just after another had joined
Kind: promise. State: fixed.

**Found by** a test that failed now and then.

**Showed.** A third worker joined two, and one of the two was killed at once. The new worker never got some of its entries, so the next loss cost a scan. No answer was wrong.

**Cause.** Only the first of an entry's earlier homes copied it to a new one. When that one vanished, the other took the copy for made.

**Fix.** Each earlier home that stays sends a copy (`partials/homes.rs`).

**Cost.** A worker that joins receives most of its entries twice. A loss or a drain moves no more than before.

**Test.** `tests/test_partials.py::test_entries_outlive_every_worker_and_coordinator`, and the unit tests in `crates/partials/src/homes.rs`
