# A version 1 table is called corrupt if any snapshot names its manifests without a list
Kind: promise. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** It cannot be read (S8), nor dropped through REST. As a table that cannot be checked, it stops the deletion of other tables' files.

**Cause.** `manifest-list` was required of every snapshot, and a `DROP` parses its table first.

**Fix.** Such a snapshot's manifests are read for what a list would say of them. The gate follows them, and a commit lists them in its own snapshot.

**Test.** `tests/test_unreadable_tables.py::test_a_table_whose_snapshots_have_no_manifest_list_is_like_any_other`
