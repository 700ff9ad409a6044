# Through REST a 403 for a view was taken for its absence, so `DROP VIEW IF EXISTS` was complete and dropped nothing
Kind: outcome. State: fixed.

**Found by** a tester of the core.

**Showed.** The view stayed. And after a single 403, `SHOW TABLES` had no views, and a query on one got `TABLE_NOT_FOUND`.

**Cause.** A catalog may give us no right to views, and its tables must still work. So any 403 there counted as "none", at once.

**Fix.** A 403 is asked again, with a new token. To drop or rename a view, the catalog must say that there is none: a denial is `PERMISSION_DENIED`. Other statements still pass over
views that stay denied.

**Cost.** One more request for each that is denied, and for a `DROP VIEW` or `ALTER VIEW` that finds nothing.

**Test.** `tests/faults/test_rest_commits.py::test_a_view_that_is_denied_is_not_taken_for_one_that_is_gone`, `::test_one_denial_hides_no_view`;
for a gateway's bare 403, which a tester of the fix tried, `tests/catalogs/test_seaweedfs.py::test_a_gateways_denial_is_not_taken_for_the_absence_of_a_view`
