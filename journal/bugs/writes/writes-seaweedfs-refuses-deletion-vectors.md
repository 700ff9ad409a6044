# In SeaweedFS's catalog, changing rows of a version 3 table gives `PERMISSION_DENIED`
Kind: promise. State: fixed.

**Found by** an independent test of writes.

**Showed.** The table can be created, and takes `INSERT`s.

**Cause.** Its table bucket answers the upload of a Puffin file with 403.

**Fix.** The bucket goes by the file's name, and readers go by the format in the manifest. So there a Puffin file is named `*.parquet`.

**Test.** `tests/test_valid_writes.py::test_rows_of_a_version_3_table_are_changed_on_seaweedfs`
