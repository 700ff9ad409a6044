# A catalog that is down or denies a table fails the expiries of other catalogs, and slows their `DROP`s
Kind: promise. State: open.

**Found by** two independent tests of [the deletion gate](../deletion-gate.md).

**Showed.** `expire_snapshots` and `remove_orphan_files` in a warehouse wait a minute for a REST catalog, cannot be cancelled meanwhile, and then fail. A `DROP` through REST takes ten seconds.
A catalog that is down should hold up only the statements that name it.

**Cause.** Any table of that catalog may have imported the files.

**Fix.** None keeps every promise. An expiry must have deleted its files when it is complete, and must delete none that another table has, and a silent catalog looks the same whether or not it has such a table.
Passing over what could not be loaded lost files in 0.3. Not tried: to make the first check before the statement is prepared, so that it can be cancelled.

**Workaround.** Name catalogs that share no files in `--assume-unshared`.

**Test.** `tests/known_issues/test_files.py::test_a_catalog_that_cannot_be_listed_stops_no_expiry_in_another`
