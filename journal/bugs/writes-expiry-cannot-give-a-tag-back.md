# Through REST, an expiry can remove a tag that another engine has just made
Kind: loss. State: open.

**Found by** a reading of the manual, which had it among the limits of the protocol.

**Showed.** Another engine tagged an old snapshot while the expiry's commit was on its way. The server removed the tag with the snapshot, and denied the commit that [gives both back](writes/writes-expiry-removes-a-new-tag.md).

**Cause.** The protocol has conditions only for references that the client can name.

**Fix.** None is possible. It takes a tag or branch that is made within one request's time on a snapshot that is being expired, and a catalog that then refuses the second commit or lets it lose eight races.
No engine can do better, since no request can say "unless there is a reference that I do not know". The files stay, and the statement ends with `COMMIT_UNKNOWN`.

**Precaution.** Let only one engine at a time rename, drop, tag or expire a given table.

**Workaround.** Register the metadata file that the error names as another table, before the next `remove_orphan_files`.

**Test.** `tests/known_issues/test_files.py::test_a_tag_that_is_made_during_an_expiry_stays_though_the_catalog_then_refuses_commits`
