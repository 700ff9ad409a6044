# Coordinators that started together condemned a sound ledger, and the cluster never started again
Kind: loss. State: fixed.

**Found by** an independent check of clients' records under faults.

**Showed.** A few coordinators started at once, one of them 0.3 s from etcd. Every coordinator exited with "the ledger has gone back in time", and so did each later one, and `holdfast adopt`.

**Cause.** A start that had lost the race for a generation read the winner's key. Peers had pruned it meanwhile, and its absence was taken for a rewind. Nothing could lift the verdict.

**Fix.** The loser tries the next generation without that read. [Only proof condemns a ledger](../../proof-of-a-rewind.md), and `holdfast adopt --move` lifts a verdict that has none.

**Test.** `a_start_whose_generation_is_taken_and_pruned_tries_the_next_and_condemns_nothing` in `crates/ledger/src/guards/generation.rs`; `tests/faults/test_condemnation.py::test_a_ledger_that_an_earlier_build_condemned_comes_back_with_all_that_it_had`
