# A coordinator with a notice can exit in the middle of a large page, which fails Trino's Python client on a slow link
Kind: promise. State: open.

**Found by** an independent test of clients.

**Showed.** That client repeats a request that got no answer, but not one that got half.

**Cause.** Open answers get 2 s, however much of the notice is left.

**Fix.** Not tried yet.

**Workaround.** Lower `page_rows`.

**Test.** `tests/known_issues/test_submissions.py::test_a_coordinator_with_a_long_notice_finishes_sending_a_page`.
