# With the first line of a `DELETE` selected, the console's Run deleted every row
Kind: loss. State: fixed.

**Found by** an independent test of the console, in Chromium.

**Showed.** A user selected `DELETE FROM t`, as if to copy it, and clicked Run. The `WHERE` on the next line was left out.

**Cause.** The button ran the selection, and only the hint for Ctrl+Enter said so.

**Fix.** The button reads "Run selection" while there is one. A selection that may write, and that more text follows without a semicolon, must be confirmed. The question goes when the text or the selection changes. At first it stayed, and sent the earlier text, as an independent test of the fix found.

**Test.** `tests/test_console_editor.py::test_half_a_selected_delete_does_not_run_unasked`.
