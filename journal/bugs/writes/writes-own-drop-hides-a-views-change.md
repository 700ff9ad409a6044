# Through REST, a change of a view ended with `COMMIT_UNKNOWN` if the same cluster dropped or renamed the view meanwhile
Kind: outcome. State: fixed.

**Found by** an independent check of clients' records, with no fault.

**Showed.** `CREATE OR REPLACE VIEW` and `COMMENT ON VIEW` beside a `DROP VIEW` ended so 20 times in 114.

**Cause.** The catalog refuses the request, as it would [a gateway's second copy](../../late-requests.md), and the view that could tell has gone. A `DROP` or `RENAME` did not wait for a change of its view.

**Fix.** They wait for each other. A change that comes second fails with `COMMIT_CONFLICT`. The price is that a `DROP` or `RENAME` waits for up to 30 s behind a change whose request is unanswered.

**Test.** `tests/faults/test_late_requests.py::test_a_view_is_not_taken_away_by_its_own_cluster_while_it_is_changed`
