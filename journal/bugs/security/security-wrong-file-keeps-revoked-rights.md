# An edit of the users or access file with a mistake in it left revoked tokens and rights valid
Kind: hole. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** They held for good, and only one line in the log told.

**Cause.** A wrong file was ignored.

**Fix.** A metric and an alert tell at once. After a minute the coordinator refuses new statements, retryably, until the file is mended. A file that is missing, or changed and left open, counts too.

**Cost.** A slip that nobody mends stops the cluster's new work. A revoked token still reads its earlier results until then.

**Test.** `tests/test_rules_under_faults.py::test_a_wrong_file_shows_at_once_and_stops_new_statements_after_a_minute`
