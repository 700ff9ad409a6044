# A rule for all schemas that allowed only reading, or only writing, did not follow a moved table
Kind: hole. State: fixed.

**Found by** an independent test of access rules.

**Showed.** A user who could only read `hr.pay` deleted its rows once it had been moved to a schema that they could write.

**Cause.** Such a rule was taken to restrict no table, though an earlier rule gave more elsewhere. Only one that allowed nothing followed.

**Fix.** It follows wherever the new schema's rule allows more.

**Test.** `tests/test_reach_of_rules.py::test_a_moved_table_stays_under_the_rule_for_its_former_name`
