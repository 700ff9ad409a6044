# Spark's changelog showed no deletes for a `TRUNCATE` in format version 1
Kind: wrong. State: fixed.

**Found by** an independent test against Iceberg's specification.

**Showed.** A copy that followed `t.changes` kept all rows.

**Cause.** The snapshot had an empty manifest list, and so no entries for the removed files.

**Fix.** Version 1 takes the same way as the others.

**Cost.** It rewrites the table's manifests.

**Test.** `tests/test_transitions.py::test_truncate_of_version_1_records_which_files_went`
