# A quick read by Trino's protocol becomes two queries, with two bills, if etcd answers late
Kind: promise. State: fixed.

**Found by** an independent check of clients' requests against the promises.

**Showed.** One `POST` had two rows in the history.

**Cause.** `accept_deferred` drops its own id when the write's answer is lost, and the statement is submitted again under the first id.

**Fix.** The coordinator that got the statement chooses that id, its *alias*, also if a peer is to run it. Before a second try it writes a tombstone under the alias,
unless that is taken (`Ledger::shut_out`), and then reads it. If the first try has landed, that is the client's query. If not, it never can.
A coordinator does the same before it tells workers to drop such a query. So one that lands late is no longer cancelled and run again, which also made two.

To defer under the statement's own id would need none of this. But two tries could then have different plans and the same names of attempts.

**What is left.** If etcd stays out of reach for the 20 s that a `POST` may take, the client gets an error, and a first try that has landed is still billed.

**Test.** `tests/faults/test_ledger_overload.py::test_a_quick_read_is_one_query_though_the_answer_to_its_write_is_lost`, and
`tests/faults/test_ledger_overload.py::test_a_quick_read_is_one_query_though_the_peer_that_got_it_answers_late`.
