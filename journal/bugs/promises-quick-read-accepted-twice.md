# A quick read by Trino's protocol becomes two queries, with two bills, if etcd answers late
Kind: promise. State: open.

**Found by** an independent check of clients' requests against the promises.

**Showed.** One `POST` had two rows in the history.

**Cause.** `accept_deferred` drops its own id when the write's answer is lost, and the statement is submitted again under the first id.

**Fix.** Not tried yet.

**Test.** `tests/known_issues/test_submissions.py::test_one_quick_read_is_one_query_though_etcd_answers_late`.
