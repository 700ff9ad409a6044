# The shell and Python said to run a write again that went on to commit, and gave no id
Kind: outcome. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The ledger was away for longer than the client's patience, just after the `INSERT` was accepted.

**Cause.** The last 503, which is about one request, was shown as the statement's error.

**Fix.** Both tell a request's error from a query's. For the former they give the id and how to attach, and never invite a second run of
what may be a write. Siblings: `--detach`, a gateway's error page, a token that expires, and output that cannot be written now give the id
too. The messages for an expired query, and for a complete write whose count is lost, no longer say to submit it again.

**Test.** `tests/faults/test_unsettled_writes.py::test_a_client_that_gives_up_names_its_write_and_invites_no_second_run`
