# A commit that is taken over by a coordinator with another REST catalog under the same name is made there, if that has the same table
Kind: outcome. State: open.

**Found by** a tester of [its sibling's](writes-another-rest-catalog-of-one-name.md) fix.

**Showed.** The table is registered in both catalogs under one name. The `INSERT` is `complete`, and its rows are only in the catalog that it was not sent to. So too a
`CREATE` that had made nothing yet.

**Cause.** Another URL may be another way to the same catalog. The successor takes it for that if it finds the statement's table there.

**Fix.** Tried: the sibling's fix, which needs a difference to tell by. The protocol gives a catalog no identity. To go on under no other URL would end each such commit
with `COMMIT_UNKNOWN` whenever a catalog's address is changed. Give every coordinator the same URL.

**Test.** `tests/known_issues/test_writes.py::test_a_commit_that_is_taken_over_is_not_made_in_another_catalog_that_has_the_same_table`
