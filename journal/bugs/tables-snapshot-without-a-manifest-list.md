# A version 1 table is called corrupt if any snapshot names its manifests without a list
Kind: promise. State: open.

**Found by** an independent test of [the deletion gate](../deletion-gate.md).

**Showed.** It cannot be read (S8), nor dropped through REST. As a table that cannot be checked, it stops the deletion of other tables' files.

**Cause.** `manifest-list` is required of every snapshot, and a `DROP` parses its table first. For that reason a table that the server itself cannot load cannot be dropped either.

**Fix.** Not tried yet. The gate must follow such a snapshot's manifests, and a commit must keep them.

**Workaround.** Expire that snapshot or drop the table with another engine, or name it in `--assume-unshared`.

**Test.** `tests/known_issues/test_files.py::test_a_table_with_a_snapshot_without_a_manifest_list_is_read_and_dropped`
