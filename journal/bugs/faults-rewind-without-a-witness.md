# A ledger that goes back in time together with its store, or by about a second, is not refused and forgets accepted queries
Kind: loss. State: open.

**Found by** a review of the documents.

**Showed.** The ledger and the store are both put back to a backup, in place and without `holdfast adopt`. A coordinator starts, and answers 404 for a query that was accepted after the backup
(B1, F12). A query that ran at the backup runs again, and its pages can change. [The manual](../../docs/ledger.md) has the two shorter cases, which the test leaves out.

**Cause.** A rewind is seen by comparing the ledger's sequence number with its copy in the store, or in a running coordinator. Here no such copy is ahead.

**Fix.** None is possible. It takes a restore of both parts in place, which no coordinator outlives and nobody declares. Take two histories: in one the cluster stops at the backup, and in the other it accepts the query and is then restored.
The new coordinator reads the same bytes in both, so it answers the same, and in the first 404 is right. A folder's inodes would differ after a copy of files, but also after a sound change of disks, and not after a volume's snapshot.
To hear from a majority of etcd's members at start does not help, since all of them went back. Nor would any witness bring the query back: it could only turn the 404 into a refusal to start.

The last second could be covered only by waiting for the store at each acceptance and each page, as each commit [does](cluster/known-11-rewound-ledger-unnoticed.md). No query would then be accepted while the store takes no writes, so it is not built.
The same second is open in [the check of etcd's disks](../old-disks.md#what-it-rests-on).

The part that has a witness is mended: a forgotten write that is sent again [is recognized by its table or by a warehouse](../fingerprints-of-requests.md).

**Precaution.** Restore and copy a cluster only by [the runbook](../../docs/restore.md): run `holdfast adopt`, give etcd no old disk, and check the tables before you write again.

**Workaround.** Run `holdfast adopt` after every restore, and submit the missing queries again.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_a_ledger_that_went_back_with_its_store_denies_no_accepted_query`
