# An edit of the access or users file is not applied if only its modification time is set just afterwards
Kind: hole. State: fixed.

**Found by** an independent test of the operator's tools.

**Showed.** After `touch -c -m`, a right that the edit revoked stayed. The metric and the log show that, and after a minute new statements are refused.

**Cause.** Linux reports that change of time as a write, and no closing follows. So the file seems [half written](security-half-written-rules.md).

**Fix.** Openings and closings are counted, and a write that is reported while nobody has the file open is no write. Linux merges equal events only if they are adjacent,
so the count goes by the folder's events, between which the file's own come. A write by way of another mount, or before any writer has finished, counts as before.

**Test.** `tests/test_rules_under_faults.py::test_an_edit_counts_though_the_files_time_is_then_set`; `setting_the_time_is_no_write_and_hides_none` in `crates/net`
