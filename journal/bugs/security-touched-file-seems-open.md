# An edit of the access or users file is not applied if only its modification time is set just afterwards
Kind: hole. State: open.

**Found by** an independent test of the operator's tools.

**Showed.** After `touch -c -m`, a right that the edit revoked stayed. The metric and the log show that, and after a minute new statements are refused.

**Cause.** Linux reports that change of time as a write, and no closing follows. So the file seems [half written](security-half-written-rules.md).

**Fix.** Tried and undone. Openings and closings were counted, and a write while nobody had the file open was no write. But in a busy folder the openings overflowed
the queue of events, and half a file was then applied. So was one that was moved into place while it was still open. Either is worse than this bug, which shows in a metric and ends in a refusal.

**Workaround.** Write the file again, or replace it by renaming.

**Test.** `tests/known_issues/test_watched_files.py`
