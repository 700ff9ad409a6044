# The commit of a wide table with many partitions ended each coordinator in turn
Kind: crash. State: fixed. Also: security-26

**Found by** an outside check of `6e38e5b`.

**Showed.** 6,000 files of 300 columns, past the point of no return.

**Cause.** About 500 bytes for each column of each file, and no limit.

**Fix.** A write fails while it still runs if its files' descriptions pass 128 MiB. They stay encoded until their entry is written,
a manifest ends at 4 MiB of them, and the commits of one coordinator share 256 MiB. As in Iceberg, only the first 100 columns have statistics
unless the table says otherwise.

**Cost.** That limit, about 150,000 files of 20 columns. Files are not ruled out by later columns, though their row groups still are.

**Test.** `tests/test_writes.py::test_a_write_too_large_to_commit_fails_before_its_point_of_no_return`,
`::test_manifests_say_as_much_of_a_column_as_the_table_allows`
