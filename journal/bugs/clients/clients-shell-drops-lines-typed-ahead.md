# The shell dropped statements that were typed or pasted while a query ran
Kind: loss. State: fixed.

**Found by** an independent test of the interactive shell.

**Showed.** Of two lines typed ahead, only the first ran. A `USE` was lost, so the next `DELETE` emptied another schema's table. A copy was lost before the `DROP` of its source.

**Cause.** Without its feature `buffer-redux`, rustyline throws away what it has read beyond the first line.

**Fix.** That feature is on. At first that let a pasted `DROP` run after Ctrl-C had cancelled the copy before it, as an independent test of the fix found. So an interrupt now drops the lines that wait.

**Test.** `tests/test_shell_signals.py::test_statements_that_are_typed_ahead_all_run` and `test_ctrl_c_takes_back_what_was_typed_ahead`.
