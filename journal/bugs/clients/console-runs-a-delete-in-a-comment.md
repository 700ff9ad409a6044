# A `DELETE` that was selected within a line's comment ran without the `WHERE` of the next line
Kind: loss. State: fixed.

**Found by** an outside check of `e79e07d1`.

**Showed.** With `-- DELETE FROM t` selected after the dashes, and `-- WHERE id = 1` below it, every row was deleted.

**Cause.** The text after the selection was a comment, so the selection seemed whole.

**Fix.** A selected write that begins within a comment or a string must be confirmed.

**Test.** `tests/test_console_editor.py::test_a_delete_that_is_selected_within_a_comment_does_not_run_unasked`
