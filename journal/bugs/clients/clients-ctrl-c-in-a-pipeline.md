# Ctrl-C on a blocked pipeline left its query running
Kind: promise. State: fixed.

**Found by** an independent test of clients.

**Showed.** `holdfast sql` exited with 141, and printed no id.

**Cause.** The reader died of the signal, and the broken pipe was noticed first.

**Fix.** After a broken pipe the shell looks for the signal.

**Cost.** A pipeline whose reader ends early, such as `head`, takes 0.2 s longer.

**Test.** `tests/test_shell_signals.py::test_ctrl_c_cancels_though_the_pipe_breaks_too`.
