# Session properties that limit scanned bytes and CPU time are ignored for a query on another user's view
Kind: promise. State: open.

**Found by** a reviewer of the documents.

**Showed.** With `query_max_scan_physical_bytes` of one byte, the query completes. The operator's `--limits` hold.

**Cause.** [The barrier](security/security-01-view-leaks-rows.md) drops them. Whether a query passes a limit that its user chooses would measure the rows that the view hides.

**Fix.** None keeps both promises. Refusing the query would break each dashboard whose connection sets such a limit.

**Workaround.** Set those limits in `--limits`.

**Test.** `tests/known_issues/test_security.py::test_a_sessions_limit_on_scans_holds_for_a_query_on_a_view`
