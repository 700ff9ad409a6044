# A write's unused files are not deleted if their table was dropped from a REST catalog and left metadata files behind
Kind: promise. State: open.

**Showed.** Under lost and repeated requests and takeovers, 37 folders of `CREATE TABLE AS` kept their garbage, against promise 5. No row is at stake. They also stay while their catalog is down, and for good if their table cannot be read and does not show who committed the write.

**Cause.** A purge removes only what its table names, and not what a failed request or a dead coordinator has left. Such a folder looks like that of a table which another
catalog has, whose files [a copied ledger must not delete](writes/writes-restored-ledger-deletes-files.md).

**Fix.** In part. The folder of a `CREATE TABLE` that has failed [is cleared](../tombstones-of-tables.md). What remains is a write to a table that leaves its catalog before the next sweep. If a write's manifest list is named for the owner that ended its log, the log says which files lost, and no manifest need be readable. Without a manifest the folder counts as nobody's. Keeping only what the strays name is not safe: a table in another catalog may have
rewritten its manifests to another folder, and still name the files. Nor may a `DROP` delete the strays, which may be a twin's later versions.

**Found by** the recorded check.

The files of [a dropped table](writes/writes-drop-forgets-its-files.md) stay too, if their deletion is cut short and the credentials were vended for that table. The test does not cover that.

**Test.** `tests/known_issues/test_files.py::test_an_inserts_lost_files_go_though_its_table_has_left_the_catalog`. For what is fixed:
`tests/faults/test_withdrawn_tables.py::test_a_purged_tables_lost_files_go_though_strays_are_beside_them` and `tests/test_shared_files.py::test_lost_files_go_though_their_table_cannot_be_read`
