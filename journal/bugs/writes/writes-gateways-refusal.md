# An `INSERT` that a gateway had refused failed, landed later, and left its table unreadable
Kind: loss. State: fixed.

**Showed.** A gateway answered 401, 403, 405, 413, 419 or 429, and passed the request on all the same. The statement failed without a fence and
deleted its manifest list, which the late request then made the table's current one.

**Cause.** Those statuses were taken to prove that the request had gone no further, whoever said them.

**Fix.** Without Iceberg's error body they leave the commit in doubt, so it shuts the request out before it fails. Siblings: a `DROP` that may
create no namespace did not know its own late rename, so `DROP TABLE IF EXISTS` was `complete` and the table was put back; it now looks at all
its private names. And the collector forgot a `DROP` whose private names it had failed to empty; it now tries until the query expires.

**Cost.** Behind a gateway that turns the fence away too, an `INSERT`, a `RENAME`, or a statement on a schema or an existing view ends with
`COMMIT_UNKNOWN`, where it was `PERMISSION_DENIED`. One that is answered a bare 401, 419 or 429 waits for as long as that lasts.

**Test.** `tests/faults/test_rest_commits.py::test_a_request_that_a_gateway_has_refused_may_yet_arrive`, and the next there;
`tests/faults/test_rest_commits.py::test_a_drop_without_a_namespace_of_its_own_knows_its_late_request`, and the next there
