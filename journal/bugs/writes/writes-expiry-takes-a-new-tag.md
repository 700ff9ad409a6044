# Through REST, an expiry deleted the files of a tag that was made during its commit
Kind: loss. State: fixed.

**Found by** an independent test of the connectors against their specifications.

**Showed.** The statement was complete, and the tag and its rows were gone.

**Cause.** REST has no condition against a new tag, and the server removes it with its snapshot.

**Fix.** The expiry reads the version before its own commit. If that has a reference which the commit lost, it [gives that back](writes-expiry-removes-a-new-tag.md). If it cannot, it deletes nothing, and fails with the metadata file from which the rows can be recovered.

**Test.** `tests/test_shared_files.py::test_an_expiry_that_cannot_give_a_new_tag_back_says_so_and_keeps_its_files`
