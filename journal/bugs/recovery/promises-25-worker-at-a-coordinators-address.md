# A worker at a dead coordinator's address said 404 of an accepted query
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Both clients gave up, though a sound coordinator was on their list.

**Cause.** A worker had no route for queries, and its 404 had the shape of the API's.

**Fix.** It answers 503 on every path of queries, ours and Trino's.

**Test.** `tests/clients/test_own_python.py::test_a_worker_at_the_address_of_a_coordinator_sends_it_on`
