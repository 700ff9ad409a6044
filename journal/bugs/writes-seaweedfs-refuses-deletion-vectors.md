# In SeaweedFS's catalog, changing rows of a version 3 table gives `PERMISSION_DENIED`
Kind: promise. State: open.

**Found by** an independent test of writes.

**Showed.** The table can be created, and takes `INSERT`s.

**Cause.** Its table bucket answers the upload of a Puffin file with 403.

**Fix.** Not tried yet.

**Workaround.** Use `format_version = 2` there.

**Test.** `tests/known_issues/test_refused_writes.py::test_a_delete_in_version_3_on_seaweedfs_works_or_is_refused_by_name`.
