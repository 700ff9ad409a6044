# A new ledger confirms writes to a warehouse that has gone back to an older backup
Kind: loss. State: open.

**Found by** a review of the documents.

**Showed.** A warehouse's folder is replaced by a backup that lacks a complete `INSERT`. A cluster whose ledger never saw that `INSERT` reads the table without it, and
confirms another. If the lost records come back, the warehouse is refused until one of the two histories is given up (W2).

**Cause.** The [heads](../warehouse-heads.md) go back with the folder, and only a ledger that has seen later ones has a copy of them.

**Fix.** None is possible. It takes a warehouse that has gone back, and a ledger that is new or has gone back too. The folder is byte for byte that of a warehouse to which nobody has written since the backup, and the ledger is empty in both cases. So a cluster that refuses this write
also refuses the first write of every new cluster to a sound warehouse. A command before that write would know no more, and would break each such start.

**Precaution.** Restore and copy a cluster only by [the runbook](../../docs/restore.md): run `holdfast adopt`, give etcd no old disk, and check the tables before you write again.

**Workaround.** Before a new cluster writes to a restored warehouse, check that its tables have their latest rows.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_a_new_ledger_confirms_no_write_that_forks_a_restored_warehouse`
