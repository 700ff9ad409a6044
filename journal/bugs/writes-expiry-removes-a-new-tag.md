# Through REST, `expire_snapshots` removes a tag or branch that another engine makes during its commit
Kind: promise. State: open.

**Found by** two independent tests, of writes and of the connectors.

**Showed.** A confirmed tag was gone after the expiry.

**Cause.** The protocol has conditions only for references that the client can name, and a server removes any other with its snapshot.

**Fix.** None is possible in a client: from version 2 on, a snapshot cannot be added again under its old sequence number. [The files stay, and the statement says what was lost](writes-expiry-takes-a-new-tag.md).

**Workaround.** Register the metadata file that the error names as another table, before the next `remove_orphan_files`. That table has the tag.

**Test.** `tests/known_issues/test_files.py::test_a_tag_that_is_made_while_an_expiry_commits_stays`
