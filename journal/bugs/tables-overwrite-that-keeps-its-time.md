# An Iceberg file in a bucket that is overwritten at its size, within the second of a query's acceptance, is read as if it were unchanged
Kind: wrong. State: open.

**Found by** a review of [the fix that goes by that time](tables/tables-overwrite-that-fits-the-manifest.md).

**Showed.** After a query's acceptance, a data file on a disk is overwritten and given its old time, as `cp -p` may. The query read the new rows, where S6 promises the old answer or `SNAPSHOT_GONE`.
It still does after an overwrite within a bucket's second of the acceptance. [The journal](../overwritten-iceberg-files.md#what-it-does-not-see) has the other cases, and one in which a disk's wrong clock still refuses a sound file.

**Cause.** A manifest records no version of a file, and a worker that has not seen the file before has only its size and its time.

**Fix.** In part. On a disk the time of the inode's last change now decides, which no program can set back. A worker that has a file's footer looks at that time again for each scan.

**Cost.** A new link or permission changes that time too. We overwrote one of two equal files with `cp -p`, and gave the other a hard link that we then removed. `stat` showed the same change for both.
So a backup by links or a `chmod` fails the running queries of another engine's table with the retryable `SNAPSHOT_GONE`. Later queries pass, and files that Holdfast wrote are not concerned.

**What is left** takes a writer that breaks Iceberg's rule, with a file of the very same size, within a bucket's second of the acceptance; or clocks that disagree about a disk. A bucket keeps no finer time, and a manifest no version or checksum.
To refuse all that is written in that second would fail a query that follows a copy. The answer is that of a query sent a second later. Trino and Spark check nothing.

**Precaution.** Do not move or overwrite files that queries read. Publish new data as a finished folder, or in Iceberg through its catalog.

**Workaround.** Never overwrite an Iceberg table's files. No Iceberg writer does.

**Test.** `tests/known_issues/test_misleading_files.py::test_an_overwrite_in_a_buckets_second_of_the_acceptance_gives_the_old_answer_or_an_error`. For what is fixed: `tests/test_overwritten_files.py::test_an_overwrite_that_keeps_the_files_time_fails_only_earlier_queries`
