# A live file with a backslash in its path was deleted, and a deleted file stayed while a namesake was live
Kind: loss. State: fixed.

**Found by** an independent test of the connectors against their specifications.

**Showed.** SeaweedFS lists `a\b` as `a/b`, and `remove_orphan_files` deleted it. An erased `tenant=1/part-0.parquet` was never deleted beside `tenant=2/part-0.parquet`.

**Cause.** Files were compared by what follows the last slash.

**Fix.** They are compared by a normalized path (`gate/file_id.rs`).

**Test.** `tests/test_erasure.py::test_a_namesake_of_a_live_file_is_erased_and_each_spelling_of_a_live_file_stays`
