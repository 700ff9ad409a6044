# The console runs half a `DELETE` unasked if the selection ends with a comment's semicolon
Kind: loss. State: fixed.

**Found by** an independent test of clients.

**Showed.** With `DELETE FROM t -- WHERE id = 2;` selected and `WHERE id = 1;` below it, every row was deleted.

**Cause.** [The question about a cut write](console-run-takes-half-a-delete.md) took any semicolon for a statement's end.

**Fix.** Comments, strings and quoted names are blanked first.

**Test.** `tests/test_console_editor.py::test_a_semicolon_in_a_comment_ends_no_selected_delete`
