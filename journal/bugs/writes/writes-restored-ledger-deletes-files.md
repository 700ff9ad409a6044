# A ledger that was restored or copied with its store deleted and overwrote a table's committed files
Kind: loss. State: fixed.

**Showed.** A cold backup has a write that is running, and the cluster goes on to commit it. Once the backup is started, as a restore or as a copy of
`up`'s folder, the write runs again or fails, and a sweep later the table is unreadable.

**Cause.** The collector took garbage from the ledger alone. And a file's name came from its attempt, which a second history names again.

**Fix.** Before a file is deleted its table is looked for by its UUID, and what the manifests name is kept: those of the write's snapshot or, if that has expired,
of the snapshots that inherit from expired ones. Nothing is deleted in another warehouse, or beside the metadata and manifests of a table that the REST catalog lacks.
Only a new table is looked at for manifests, since a reviewer saw that an older one may keep them elsewhere.
Each attempt
numbers its files from a random start. Siblings: a commit lists its files first, as the other history may have collected them. Through REST, a `CREATE` whose folder has
metadata looks for its table, which it would have made twice in one folder, and an `INSERT` follows a table that has been renamed, and looks in the manifest list if snapshots have expired since it was planned.

What is left: [some garbage stays](../writes-garbage-beside-stray-metadata.md). A copy still writes files that nothing names. A write [that is cancelled in the copy](writes-cancelled-in-a-restored-ledger.md), and [two histories
that run at once](writes-two-live-histories.md), have entries of their own.

**Cost.** A listing for each commit with files, and one more for a `CREATE TABLE` through REST. A write that leaves garbage costs a look at its table, and through REST a search
if that has been renamed or dropped. So does a commit whose table has lost its name. Its garbage stays while the catalog is down. Intents have a new member, `sequence_number`, which earlier releases ignore.

**Found by** a tester of operations.

**Test.** `tests/faults/test_restored_writes.py`; `tests/faults/test_rest_commits.py::test_no_commit_names_a_file_that_is_gone`, `::test_a_stray_metadata_file_keeps_no_lost_attempts_files`
