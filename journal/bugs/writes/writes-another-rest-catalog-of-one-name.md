# A coordinator with another REST catalog under the same name took over a commit, and made up its verdict
Kind: loss. State: fixed.

**Found by** a tester of writes.

**Showed.** With another server, an `INSERT` and a `CREATE TABLE AS` were `complete`, and nothing was written. With `?namespace=` added, an `INSERT` that had been made failed.

**Cause.** Only [a warehouse](writes-another-warehouse-of-one-name.md) was named in an intent. A table that is gone and an empty holding count as receipts, and any other catalog shows those too.

**Fix.** An intent has digests of its catalog's address and of its `namespace`. Another address may lead to the same catalog, so a successor goes on if it finds the statement's table,
view or mark there, or if a `CREATE` has made nothing yet. Otherwise, and under another `namespace`, it leaves the commit to its peers, and ends it with `COMMIT_UNKNOWN` after `--stall-seconds`.
A tester of the fix got past it with a copy under an earlier private name, and with a table that was registered in both catalogs. So a `CREATE` needs its very holding or its published table, a table under another name
needs the receipt, and no refusal of a commit or a rename in doubt is certain. A table that has the same name and UUID there counts as the statement's own, and gets the rows: nothing tells a migrated catalog from a second way to the first.

**Cost.** `root` in the intents of REST catalogs, and `is_held_elsewhere` in their notes. Earlier releases ignore both, and their intents are not protected. Where coordinators reach one catalog by
different URLs, a commit that is taken over waits and ends with `COMMIT_UNKNOWN` if nothing of it is left to find, as when its table has been dropped or renamed meanwhile, or if it is then refused.

**Test.** `tests/faults/test_rest_commits.py::test_another_catalog_of_the_same_name_gives_no_verdict`, and the others with `another_server`
