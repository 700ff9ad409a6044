# A kept result was given to a query whose limit on memory its run would have passed
Kind: promise. State: fixed.

**Found by** a review of the documents, which had made it an exception (R9).

**Showed.** A query with `query_max_memory` of 1 MB failed or completed, by whether an equal one had run before.

**Cause.** A run's peak of memory is not in its log, so the check of limits left memory out.

**Fix.** A result keeps the limits on memory under which it ran, and serves no query with a lower one.

**Cost.** Such a query runs once, even if it needs little. Its own result then serves both.

**Test.** `tests/test_reuse_keys.py::test_a_kept_result_serves_no_lower_limit_on_memory_than_its_own`
