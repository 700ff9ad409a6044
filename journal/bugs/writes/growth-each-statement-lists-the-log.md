# Each statement listed every record that its warehouse had ever had
Kind: hang. State: fixed.

**Found by** an independent test of long runs. The hour-long check had shown writes slowing from 1.7 s to 8–15 s.

**Showed.** After 600 commits in a bucket, a `SELECT` listed 607 keys where it had listed 4, and an `INSERT` 2,429 for 17.

**Cause.** No wrapper of a store passed on `list_with_offset`, so the trait's default listed everything and filtered it.

**Fix.** All wrappers pass it on. The trait's two other defaults, `get_ranges` and `rename_opts`, have no caller here, and are built on methods that the wrappers do pass on. On a disk the kernel still reads every name of the folder, but the old records are no longer examined.

**Test.** `tests/catalogs/test_long_logs.py`.
