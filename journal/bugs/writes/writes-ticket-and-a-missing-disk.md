# A write's ticket took a disk that was not mounted for a restore, and hid one from an expiry
Kind: outcome. State: fixed.

**Found by** an independent test of [tickets](../../tickets-of-writes.md), before any release had them.

**Showed.** A cluster restarted before the disk of a new table was mounted, and the `CREATE TABLE` ended with `COMMIT_UNKNOWN`. And an expiry on a table of format version 1, whose data folder was on a missing disk,
was `complete` and left its files. A ticket that the bucket had denied at first counted as gone too. And removing one removed its schema's empty folder.

**Cause.** The ticket's absence counted as proof wherever a file could be written. And writing the ticket made the data folder, which then no longer seemed to be missing.

**Fix.** The intent names a folder above the ticket, with its inode, and the absence counts only while that is the same. A table that exists has its tickets in `metadata/`, which planning has just read.
A write whose ticket is denied is accepted without one, and on a disk only the file itself is removed.

**Test.** The last four tests of `tests/faults/test_undone_writes.py`
