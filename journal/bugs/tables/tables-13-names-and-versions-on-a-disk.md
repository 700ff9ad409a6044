# On a disk, a file named `batch#2` was left out, and one rewritten with its old size and time gave its old rows
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Two files with a row each had a count of 1. After `cp -p` over a file, queries gave what was cached.

**Cause.** The library's store for folders hides the names that it uses for its own unfinished files, and its ETag is the
inode, the size and a time that anybody can set.

**Fix.** `store/disk.rs` lists and opens tables' files. Its ETag has the time of the inode's last change, and a file is not
read within the clock's tick of that. `a.parquet#1` may be data or an unfinished file, so it is refused. A link to nothing
was left out too, and now fails the query.

**Cost.** `chmod`, a new hard link or a renaming counts as a change, and fails a running query of a folder with the retryable
`SNAPSHOT_GONE`. A file that was just written waits up to 20 ms.

**Test.** `tests/test_messy_files.py::test_what_is_read`, the table `numbered`;
`tests/test_messy_files.py::test_a_file_that_is_rewritten_with_its_old_size_and_time_is_read_anew`
