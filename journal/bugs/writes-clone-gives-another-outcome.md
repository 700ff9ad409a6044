# A clone of a cluster that was started without `holdfast adopt` can call a write cancelled or failed that the original makes
Kind: outcome. State: open.

**Found by** a review of the documents.

**Showed.** A machine is cloned with its ledger and its store while an `INSERT` runs. A cancel at the clone answers `cancelled`, and the original then commits the rows (W2).

**Cause.** A copy is known by its location, and this one has the same. Both clusters carry on the write, and each decides in its own ledger.

**Fix.** In part. In a warehouse, the cluster that ends a write [records a refusal](../leases-on-files.md#in-a-warehouse), and the other then fails it with `COMMIT_CONFLICT`. A cancel does so before it answers,
and a failure within a sweep. That leaves REST catalogs, which have no such log; a commit before that sweep; a commit by the clone before the original's cancel; a commit just as the other cancels; and a warehouse that is down.

No full fix keeps the other promises. A clone at the same location [cannot be told from its original](../adopt.md), and the original sees nothing of it. So both must act as a cluster without a clone does.
They share only the catalog and its storage, and can agree only if each records its ending there before it tells a client. Every cancel, time limit and failure of a write would then wait for the catalog,
though a write must end while that is down.

**Workaround.** Run `holdfast adopt` in a clone before it starts.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_a_write_that_a_clone_has_cancelled_is_not_made_by_the_original_through_rest`. For what is fixed: `tests/faults/test_clones.py::test_a_write_that_a_clone_has_ended_is_not_made_by_the_original`, and the tests after it
