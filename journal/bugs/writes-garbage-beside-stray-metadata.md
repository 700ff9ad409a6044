# A write's unused files are not deleted if their table cannot be read, or was dropped from a REST catalog and left metadata files behind
Kind: promise. State: open.

**Showed.** Under lost and repeated requests and takeovers, 37 folders of `CREATE TABLE AS` kept their garbage, against promise 5. No row is at stake. They also stay while their catalog is down, and for good if their table cannot be read: only the table can say that it does not name them.

**Cause.** A purge removes only what its table names, and not what a failed request or a dead coordinator has left. Such a folder looks like that of a table which another
catalog has, whose files [a copied ledger must not delete](writes-restored-ledger-deletes-files.md).

**Fix.** In part: without a manifest the folder counts as nobody's. Keeping only what the strays name is not safe: a table in another catalog may have
rewritten its manifests to another folder, and still name the files.

**Found by** the recorded check.

**Test.** `tests/known_issues/test_writes.py::test_a_purged_tables_lost_files_go_though_strays_are_beside_them`, and the next there
