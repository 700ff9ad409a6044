# A row filter read an invoker's view under the restricted user's own filters
Kind: hole. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** `id NOT IN (SELECT id FROM open_holds)` missed the holds that its user could not see, and showed their cases.

**Cause.** An invoker's view got only the rights that its reader has too, also within a rule.

**Fix.** Within a rule it has the rule's own rights.

**Test.** `tests/test_renames_and_rules.py::test_a_filter_reads_all_of_an_invokers_view`
