# A server catalog that is down or denies a table fails the expiries of other catalogs
Kind: promise. State: open.

**Found by** two independent tests of [the deletion gate](../deletion-gate.md).

**Showed.** `expire_snapshots` and `remove_orphan_files` in a warehouse waited a minute for a REST catalog, could not be cancelled meanwhile, and then failed. Each `DROP` through REST took ten seconds.
A catalog that is down should hold up only the statements that name it.

**Cause.** Any table of that catalog may have imported the files.

**Fix.** In part. A procedure gives up on another catalog after five seconds, once its peers have tried, and has changed nothing. `remove_orphan_files` asks nobody if it has found no orphan.
Only the first `DROP` waits. A warehouse imports nothing, so it is not asked about other tables' files.

The rest cannot keep every promise. An expiry must have deleted its files when it is complete, and must delete none that another table has, and a silent catalog looks the same whether or not it has such a table.

| option | why not |
|---|---|
| Pass over the catalog | It lost files in 0.3. |
| Go by what the catalog last showed | It loses the files of an import that was made since. |
| Be `complete`, and leave the files to the collector | It says that rows are erased which are still in the storage, and stay if the catalog does not come back. |

**Workaround.** Name catalogs that share no files in `--assume-unshared`.

**Test.** `tests/known_issues/test_files.py::test_a_catalog_that_cannot_be_listed_stops_no_expiry_in_another`. For what is fixed: `tests/test_unreadable_tables.py::test_a_catalog_that_is_down_is_not_waited_for`
