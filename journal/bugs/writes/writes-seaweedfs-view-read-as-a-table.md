# With SeaweedFS's catalog a view that was being created or renamed was read as an empty table
Kind: wrong. State: fixed.

**Found by** a tester of the core.

**Showed.** Beside `CREATE VIEW`, `count(*)` of a view of three rows gave 0, within ten tries. A `RENAME` whose connection ended there failed with `ALREADY_EXISTS`, though it had made that table.

**Cause.** The server's rename makes the entry first, and marks it as a view afterwards. In between it makes up a table without columns.

**Fix.** On that server such a table is not read, but gives `TABLE_NOT_FOUND`: a retryable error held up listings of its schema, as a tester found. The `RENAME` ends with `COMMIT_UNKNOWN`, [as a `CREATE` does](writes-seaweedfs-rename-cut-in-half.md).

**Test.** `tests/catalogs/test_seaweedfs.py::test_a_view_that_is_half_renamed_is_not_read_as_an_empty_table`, and the one before it
