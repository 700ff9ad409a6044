# Through REST, `expire_snapshots` removes a tag or branch that another engine makes during its commit
Kind: promise. State: fixed.

**Found by** two independent tests, of writes and of the connectors.

**Showed.** A confirmed tag was gone after the expiry.

**Cause.** The protocol has conditions only for references that the client can name, and a server removes any other with its snapshot.

**Fix.** Before it deletes a file, the expiry adds the snapshot again with the reference. The snapshot keeps its id and its manifest list. It needs a new sequence number and time, which change no row. Between the two commits the reference is missing. If the catalog refuses the second, [the files stay, and the statement says what was lost](writes-expiry-takes-a-new-tag.md).

**Test.** `tests/test_expiry_and_tags.py::test_a_reference_that_is_made_while_an_expiry_commits_stays`
