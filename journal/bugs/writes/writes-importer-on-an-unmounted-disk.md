# Files were deleted that a table had imported whose disk the coordinator could not see
Kind: loss. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** A REST table on a disk that was not mounted on the coordinator lost its imported files to a `DROP`, an expiry or a removal of orphans.

**Cause.** Its manifest lists seemed to be missing, and a missing file leads nowhere.

**Fix.** A table cannot be checked if it lacks its metadata file, or a list or manifest of its current snapshot, a tag or a branch. That also covers a restore that is under way. It then stops deletion as a damaged one does.
An earlier snapshot that lacks one does so too if that file's folder is missing or empty. Otherwise the table keeps whatever any manifest in its folder names, also as deleted.
A file counts as gone if it belongs in the deleter's own folders, or [its table's whole folder has been deleted](writes-deleted-table-stops-deletion.md).

**Test.** `tests/test_shared_files.py::test_an_importer_whose_manifests_are_away_stops_deletion`, and for earlier snapshots `tests/test_unreadable_tables.py::test_an_earlier_snapshot_on_a_disk_that_is_not_mounted_stops_deletion` and the one before it
