# A folder ledger that was restored from a backup by hard links was not refused, and a write was made twice
Kind: outcome. State: fixed.

**Showed.** The ledger was backed up with `cp -al`, an `INSERT` completed, and the backup was restored. The coordinator started, did not know the
`INSERT`'s id, and made its repeat again.

**Found by** the tester of operations.

**Cause.** `ledger/kv/folder.rs` raises a mark by lengthening its file in place. So the backup's sequence number rose with the ledger's.

**Fix.** A mark whose file has another name is replaced by a copy before it is raised. Raising takes a shared lock and copying an exclusive one,
so that no raise is lost to a copy. Refusing such a ledger was no way out: once the original is removed, the backup has no second name.

**Cost.** After a backup by hard links, a process that freezes with a mark locked makes others' raises of it fail until it thaws or ends.
The format is the same. Backups that an earlier build has run beside are not found out.

**Test.** `tests/faults/test_mistakes.py::test_a_ledger_that_was_restored_from_hard_links_is_refused`,
`crates/ledger/src/kv/folder.rs::a_mark_never_falls_and_its_links_stay_behind_while_several_raise_it`
