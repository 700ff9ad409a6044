# Through REST, a tag that another engine makes during an expiry's commit loses its files if a second expiry runs at that moment
Kind: loss. State: fixed.

**Found by** an independent test of [restored tags](writes-expiry-removes-a-new-tag.md).

**Showed.** The tag came back without its manifest, and the first expiry ended with `COMMIT_UNKNOWN`.

**Cause.** Until the first expiry has given the tag back, nothing tells the second that those files are needed.

**Fix.** The gate looks in the table's log for the references that any live expiry has cost it, and spares what they lead to. `remove_orphan_files` had the same gap.

**Test.** `tests/test_shared_files.py::test_a_tag_that_is_given_back_beside_another_deleter_has_its_files`
