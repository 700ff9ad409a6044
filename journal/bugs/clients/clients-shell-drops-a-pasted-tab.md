# The shell dropped a tab from a string that was pasted while a query ran
Kind: loss. State: fixed.

**Found by** an independent test of plain use.

**Showed.** An `INSERT` of `'a<TAB>b'` stored `ab`.

**Cause.** A terminal marks a paste only while the shell waits at its prompt. Any other tab arrives as the key, which completes a name.

**Fix.** Within a string or a comment, and at the start of a line, the key inserts a tab. After a word it still completes, since nothing tells it from one that is typed ahead.

**Test.** `tests/test_shell_signals.py::test_a_paste_that_is_not_bracketed_keeps_the_tabs_of_its_strings`
