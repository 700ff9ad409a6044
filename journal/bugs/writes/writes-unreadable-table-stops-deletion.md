# A table that had broken long ago stopped the deletion of files that it could not have
Kind: promise. State: fixed.

**Found by** a review of [the deletion gate](../../deletion-gate.md).

**Showed.** One damaged manifest list anywhere failed every expiry, also of tables that were created later.

**Cause.** Whatever could not be read counted as leading to any file.

**Fix.** It cannot lead to a file that was made after it. So it is passed over for a table whose history and files are all younger by over a day. A table of which even the time is unknown, as when its REST catalog denies it,
still stops all deletion, and so does one that broke lately. That is meant: either may be an importer, and looks just the same if it is.

**Test.** `tests/test_shared_files.py::test_a_table_that_broke_long_ago_stops_deletion_only_where_it_may_have_files`
