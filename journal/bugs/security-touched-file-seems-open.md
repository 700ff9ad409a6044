# An edit of the access or users file is not applied if only its modification time is set just afterwards
Kind: hole. State: open.

**Found by** an independent test of the operator's tools.

**Showed.** After `touch -c -m`, a right that the edit revoked stayed. The metric and the log show that, and after a minute new statements are refused.

**Cause.** Linux reports that change of time as a write, and no closing follows. So the file seems [half written](security-half-written-rules.md).

**Fix.** Not made. To count openings and closings instead would accept half a file whenever Linux merges two of those events.

**Workaround.** Write the file again, or replace it by renaming.

**Test.** `tests/known_issues/test_watched_files.py`
