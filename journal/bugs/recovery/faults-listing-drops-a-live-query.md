# The list of queries left out a live one whose log could not be read, and said that it was whole
Kind: wrong. State: fixed.

**Found by** an independent record of clients' requests.

**Showed.** A coordinator that was cut off from the store did not list a queued query with a large plan.

**Cause.** `live_digest` turned a failed read into `None`, and `whole` spoke only of the archive.

**Fix.** Such a failure makes `whole` false, and fails `system.runtime.queries`.

**Test.** `tests/catalogs/test_false_answers.py::test_a_list_of_queries_that_lacks_a_live_one_says_so`
