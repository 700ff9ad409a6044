# A coordinator with another REST catalog under the same name took over a commit, and made up its verdict
Kind: loss. State: fixed.

**Found by** a tester of writes.

**Showed.** With another server, an `INSERT` and a `CREATE TABLE AS` were `complete`, and nothing was written. With `?namespace=` added, an `INSERT` that had been made failed.

**Cause.** Only [a warehouse](writes-another-warehouse-of-one-name.md) was named in an intent. A table that is gone and an empty holding count as receipts, and any other catalog shows those too.

**Fix.** An intent has digests of its catalog's address and of its `namespace`. Another address may lead to the same catalog, so a successor goes on if it finds the statement's table,
view or mark there, or if a `CREATE` has made nothing yet. Otherwise, and under another `namespace`, it leaves the commit to its peers, and ends it with `COMMIT_UNKNOWN` after `--stall-seconds`.

**Cost.** `root` in the intents of REST catalogs, and `is_held_elsewhere` in their notes. Earlier releases ignore both, and their intents are not protected. Where coordinators reach one catalog by
different URLs, a commit that is taken over waits and ends with `COMMIT_UNKNOWN` if nothing of it is left to find, as when its table has been dropped meanwhile.

**Test.** `tests/faults/test_rest_commits.py::test_another_catalog_of_the_same_name_gives_no_verdict`, and the two after it
