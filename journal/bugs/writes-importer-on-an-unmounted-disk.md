# Files were deleted that a table had imported whose disk the coordinator could not see
Kind: loss. State: fixed.

**Found by** an independent test of [the deletion gate](../deletion-gate.md).

**Showed.** A REST table on a disk that was not mounted on the coordinator lost its imported files to a `DROP`, an expiry or a removal of orphans.

**Cause.** Its manifest lists seemed to be missing, and a missing file leads nowhere.

**Fix.** A table cannot be checked if it lacks its metadata file, or a list or manifest of its current snapshot, a tag or a branch. That also covers a restore that is under way. It then stops deletion as a damaged one does.
A file still counts as gone if only an earlier snapshot lacks it, or if it belongs in the deleter's own folders.

**Test.** `tests/test_shared_files.py::test_an_importer_whose_manifests_are_away_stops_deletion`
