# A clone of a cluster that was started without `holdfast adopt` can call a write cancelled or failed that the original makes
Kind: outcome. State: open.

**Found by** a review of the documents.

**Showed.** A machine is cloned with its ledger and its store while an `INSERT` runs. A cancel at the clone answers `cancelled`, and the original then commits the rows (W2).

**Cause.** A copy is known by its location, and this one has the same. Both clusters carry on the write, and each decides in its own ledger.

**Fix.** In part. The cluster that ends a write records that where the other must look before it commits: as [a refusal](../leases-on-files.md#in-a-warehouse) in a warehouse, and through REST by [its ticket and the witness](../witness-and-tickets.md).
A cancel does so before it answers, and a failure within a sweep. A clone's cancel also looks whether the original has begun to commit.

What is left takes a clone at the very same location, which was never adopted, and one of these: a commit in the sweep after the other's failure; a commit by the clone before the original's cancel; a commit just as the other cancels; storage that is down.
Such a clone [cannot be told from its original](../adopt.md), and the original sees nothing of it. So both must act as a cluster without a clone does.
They can agree only if each records its ending in what they share before it tells a client. Every cancel, time limit and failure of a write would then wait for the table's storage, though a write must end while that is down.

**Precaution.** Restore and copy a cluster only by [the runbook](../../docs/restore.md): run `holdfast adopt`, give etcd no old disk, and check the tables before you write again.

**Workaround.** Run `holdfast adopt` in a clone before it starts.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_a_write_that_a_clone_has_failed_since_its_last_sweep_is_not_made_by_the_original`. For what is fixed: `tests/faults/test_clones.py::test_a_write_that_a_clone_has_ended_is_not_made_by_the_original`, and the tests after it
