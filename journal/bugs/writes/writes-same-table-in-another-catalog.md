# A commit that is taken over by a coordinator with another REST catalog under the same name is made there, if that has the same table
Kind: outcome. State: fixed.

**Found by** a tester of [its sibling's](writes-another-rest-catalog-of-one-name.md) fix.

**Showed.** The table is registered in both catalogs under one name. The `INSERT` is `complete`, and its rows are only in the catalog that it was not sent to. So too a
`CREATE` that had made nothing yet.

**Cause.** Another URL may be another way to the same catalog. The successor takes it for that if it finds the statement's table there.

**First attempt.** Tried: the sibling's fix, which needs a difference to tell by. The protocol gives a catalog no identity. To go on under no other URL would end each such commit
with `COMMIT_UNKNOWN` whenever a catalog's address is changed. Give every coordinator the same URL.

**Fix.** A catalog has an `id`, by default its address. A coordinator with another id sends nothing. See [the redesign](../../rest-commit.md).

**Test.** `tests/faults/test_rest_commits.py::test_a_write_waits_for_a_coordinator_that_has_its_catalog`
