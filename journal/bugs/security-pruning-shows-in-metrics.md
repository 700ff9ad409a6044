# Timing and an idle fleet's metrics tell whether a row that a view hides lies in a range
Kind: hole. State: open.

**Showed.** The reader of a view sends `WHERE salary > n`, and sees in a worker's `/metrics` whether anything was scanned. By
halving, that gives the greatest value in a file, hidden or not.

**Cause.** Plain comparisons cross [the barrier](security-01-view-leaks-rows.md), and prune files by the bounds of all their rows.
The query's own figures are concealed, but any user may read the fleet's totals, and can time the query.

**Fix.** Not tried. The metrics could be kept to admins and to users who are named for it, which would change what a scraper
needs. Timing would remain for as long as comparisons prune. Only a view that lets no comparison in would close both, at the price
of scanning all that it covers.

**Test.** `tests/known_issues/test_security.py::test_no_metric_tells_whether_a_hidden_row_lies_in_a_range`
