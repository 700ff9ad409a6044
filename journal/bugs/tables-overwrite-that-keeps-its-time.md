# An Iceberg file that is overwritten at its size is read as if it were unchanged, unless its time of writing shows that
Kind: wrong. State: open.

**Found by** a review of [the fix that goes by that time](tables-overwrite-that-fits-the-manifest.md).

**Showed.** After a query's acceptance, a data file on a disk is overwritten and given its old time, as `cp -p` may. The query reads the new rows, where S6 promises the old answer or `SNAPSHOT_GONE`.
So it does after an overwrite within a bucket's second of the acceptance. [The journal](../overwritten-iceberg-files.md#what-it-does-not-see) has the other cases, and one in which a disk's wrong clock still refuses a sound file.

**Cause.** A manifest records no version of a file, and a worker that has not seen the file before has only its size and its time.

**Fix.** In part, by that time. A disk's time of the last change of status cannot be set back, but it also moves with a new link or permission, and would fail readers during a backup. To refuse all that is written in the acceptance's second
would fail a query that follows a copy. Only a request for each file before acceptance would be whole, which scans that workers plan cannot make.

No worker can mend the rest. We took two equal files, overwrote one with `cp -p`, and gave the other a hard link that we then removed, as a backup by links does.
Afterwards `stat` showed the same change for both: a later change of status, with the inode, size, links, mode, time of writing and time of birth as before.
The manifest has no checksum, so the overwritten table is also, byte for byte, a sound one that always had the new rows and has just been backed up. A worker that refuses the one refuses the other.
The time of birth would show only a replacement by renaming. It was left out, since not every file system keeps it, and a wrong one would refuse sound tables.

**Workaround.** Never overwrite an Iceberg table's files. No Iceberg writer does.

**Test.** `tests/known_issues/test_misleading_files.py::test_an_iceberg_file_that_is_overwritten_with_its_old_time_gives_the_old_answer_or_an_error`
