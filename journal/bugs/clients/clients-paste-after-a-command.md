# The shell drops pasted statements that follow one of its own commands
Kind: promise. State: fixed.

**Found by** an independent test of clients.

**Showed.** A paste of `\format csv` and an `INSERT` printed the help, and ran nothing.

**Cause.** The whole paste was taken for one command.

**Fix.** A command ends with its line.

**Test.** `tests/test_shell_signals.py::test_a_paste_may_begin_with_commands`
