# A denied table could be read under its second name if its server did not give it
Kind: hole. State: fixed.

**Found by** an independent test with services that misbehave.

**Showed.** A Glue table with partition projection was read by its folder's name. So was a REST table during a 401, and for five minutes after it.

**Cause.** Any final error in loading a table was kept as "it has no location".

**Fix.** A Hive table that is not supported still has its location: it is refused only when it is pinned. Any other failure gives 503, and is not kept.

**Cost.** The cluster must be allowed to load each table that a rule restricts. Otherwise that rule's users cannot read other catalogs.

**Test.** `tests/test_rules_under_faults.py::test_a_table_that_fails_to_load_lifts_no_rule`,
`tests/test_rules_under_faults.py::test_a_table_that_is_not_supported_lifts_no_rule_and_stops_no_other`
