# One coordinator that was given the store of a copy of the cluster ended the real cluster for good
Kind: loss. State: fixed.

**Showed.** A ledger and its store were copied, and the copy was started more often than the original. One coordinator was then given the real
ledger and the copy's store. All coordinators exited, and none would start on that ledger again, even with the right store. A worker that was given
the copy's store was let in, and complete queries then had no pages.

**Found by** the tester of faults and the tester of operations, each alone.

**Cause.** `ledger/witness.rs` marked the ledger as having gone back in time on the word of a store that it had not yet shown to be that ledger's own. `worker/pairing.rs` took any higher
sequence number for proof.

**Fix.** A coordinator that has not stamped its store refuses only itself. It raises no number, so a ledger that really was restored is refused
at every later start too. Its message names both mistakes. A worker must also find the latest stamp of its coordinator's store.

The sibling was found by reading. One time in a thousand, two copies of a cluster drew the same number for their stamps, and the wrong store then
passed for the right one. A stamp now holds a nonce, which the ledger has too.

**Cost.** A start takes three more reads of the ledger. A link takes a listing and a read of the store, which links share, and its header has two more numbers. A worker
that links just as a coordinator starts may have to dial again. Stamps are no longer empty; an empty one, as older builds and operators write, still passes.

**Test.** `tests/faults/test_mistakes.py::test_the_store_of_a_busier_copy_of_the_cluster_is_refused_and_does_no_harm`,
`::test_a_worker_on_the_store_of_a_busier_copy_of_the_cluster_is_not_let_in`,
`::test_a_worker_is_let_in_though_the_store_has_lost_its_sequence_numbers`, and
`crates/ledger/tests/contract/pairing.rs`
