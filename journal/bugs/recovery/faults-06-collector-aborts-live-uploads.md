# A result task that ran for over an hour always failed, with no fault
Kind: promise. State: fixed. Also: promises-03

**Found by** an outside check of `6e38e5b`.

**Showed.** The collector aborted the upload of a running task once it was an hour old, or as old as the retention. The third time failed
the query.

**Cause.** Unfinished uploads were judged by their age alone.

**Fix.** Those of live queries are spared, on S3 and in a folder. The uploads of a table's files were already collected only after their
write had ended.

**Cost.** The upload of a dead worker stays until its query has ended.

**Test.** `tests/faults/test_leaks.py::test_an_unfinished_upload_is_spared_for_as_long_as_its_query_lives`
