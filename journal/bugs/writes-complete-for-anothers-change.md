# On a REST catalog, a `RENAME` or `DROP SCHEMA` that races another engine can be `complete` though it did not make its change
Kind: outcome. State: open.

**Found by** a review of the documents.

**Showed.** Another engine drops the table and gives its name to a second one while the rename is on its way. The request moves that one, which then leaves the new name too. The statement is
`complete`, though its table was never renamed (W2, W4). And if the request is lost while another engine makes the same rename or drop, both are told of success.

**Cause.** A rename has [no condition on its table](writes-07-late-rename.md), and its answer does not say which it moved. Holdfast believes that answer unless it finds another table at the new name.
After a lost answer it takes the change that it sees for its own.

**Fix.** Not tried. A rename whose table was not seen at the new name should end with `COMMIT_UNKNOWN`. Nothing tells which of two equal requests took effect, but the catalog
is then as both asked.

**Workaround.** Let only one engine at a time rename or drop a given table or schema.

**Test.** `tests/known_issues/test_rest_protocol.py::test_a_rename_that_moved_another_table_is_not_complete`, and the next there
